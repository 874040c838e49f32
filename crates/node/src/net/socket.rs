//! A TCP connection, with or without TLS.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use rustls::pki_types::{CertificateDer, ServerName};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// How much ciphertext moves in one system call.
const TLS_BUFFER_BYTES: usize = 128 << 10;

/// How soon the kernel starts to check on a caller whose machine may have vanished.
const PROBE_AFTER: Duration = Duration::from_secs(60);

pub enum Socket {
    Plain(TcpStream),
    Tls(Box<TlsStream<ReadAhead>>),
}

/// Reads far ahead for rustls, which would make a system call for every 4 KiB. It has a buffer
/// only while there is something in it.
pub struct ReadAhead {
    tcp: TcpStream,
    ahead: BytesMut,
}

impl Socket {
    pub async fn accept(tcp: TcpStream, tls: Option<&TlsAcceptor>) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        SockRef::from(&tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER))?;
        let Some(tls) = tls else { return Ok(Self::Plain(tcp)) };
        let stream = tls.accept_with(ReadAhead::new(tcp), |tls| tls.set_buffer_limit(Some(TLS_BUFFER_BYTES)));
        Ok(Self::Tls(Box::new(stream.await?.into())))
    }

    pub async fn call(tcp: TcpStream, tls: Option<(&TlsConnector, ServerName<'static>)>) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        let Some((tls, name)) = tls else { return Ok(Self::Plain(tcp)) };
        let mut stream = tls.connect(name, ReadAhead::new(tcp)).await?;
        stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES));
        Ok(Self::Tls(Box::new(stream.into())))
    }

    /// The other side's certificate, which the handshake has traced to the cluster's authority.
    pub fn certificate(&self) -> Option<&CertificateDer<'static>> {
        match self {
            Self::Plain(_) => None,
            Self::Tls(stream) => stream.get_ref().1.peer_certificates()?.first(),
        }
    }

    /// Has this thread's runtime watch the socket, in place of the one that accepted it.
    pub fn move_here(&mut self) -> io::Result<()> {
        let tcp = self.tcp();
        *tcp = TcpStream::from_std(tcp.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    /// Closes at once, so that the kernel does not go on trying to deliver stale bytes.
    pub fn reset(mut self) {
        SockRef::from(&*self.tcp()).set_linger(Some(Duration::ZERO)).ok();
    }

    fn tcp(&mut self) -> &mut TcpStream {
        match self {
            Self::Plain(tcp) => tcp,
            Self::Tls(stream) => &mut stream.get_mut().0.tcp,
        }
    }

    fn writer(&mut self) -> Pin<&mut (dyn AsyncWrite + Unpin)> {
        match self {
            Self::Plain(tcp) => Pin::new(tcp),
            Self::Tls(stream) => Pin::new(stream),
        }
    }
}

impl ReadAhead {
    fn new(tcp: TcpStream) -> Self {
        Self { tcp, ahead: BytesMut::new() }
    }

    fn writer(&mut self) -> Pin<&mut TcpStream> {
        Pin::new(&mut self.tcp)
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Plain(tcp) => Pin::new(tcp).poll_read(cx, into),
            Self::Tls(stream) => Pin::new(stream).poll_read(cx, into),
        }
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { tcp, ahead } = self.get_mut();
        if ahead.is_empty() {
            ready!(tcp.poll_read_ready(cx))?;
            let mut fresh = BytesMut::with_capacity(TLS_BUFFER_BYTES);
            ready!(pin!(tcp.read_buf(&mut fresh)).poll(cx))?;
            *ahead = fresh;
        }
        let length = ahead.len().min(into.remaining());
        into.put_slice(&ahead[..length]);
        ahead.advance(length);
        if ahead.is_empty() {
            *ahead = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

macro_rules! write_through_writer {
    ($($name:ty),*) => {$(
        impl AsyncWrite for $name {
            fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
                self.get_mut().writer().poll_write(cx, bytes)
            }

            fn poll_write_vectored(
                self: Pin<&mut Self>,
                cx: &mut Context,
                slices: &[IoSlice],
            ) -> Poll<io::Result<usize>> {
                self.get_mut().writer().poll_write_vectored(cx, slices)
            }

            fn is_write_vectored(&self) -> bool {
                true
            }

            fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
                self.get_mut().writer().poll_flush(cx)
            }

            fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
                self.get_mut().writer().poll_shutdown(cx)
            }
        }
    )*};
}
write_through_writer!(Socket, ReadAhead);
