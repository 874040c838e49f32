//! A socket that one task reads and writes at the same time, and the ways in which that can end.

use std::cell::{RefCell, RefMut};
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use sennit_wire::frame::{PREFIX_BYTES, Prefix};
use sennit_wire::{MAX_HELLO_BYTES, Malformed, Rejection, VersionRange};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::error::Elapsed;

use crate::{Socket, StripedStream};

/// Why a connection is of no more use.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error("the other side closed the connection")]
    Closed,
    #[error("the other side fell silent")]
    Silent,
    #[error("{0}")]
    Dropped(&'static str),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error("it speaks up to protocol version {theirs}, and this node needs {ours}; upgrade the older side")]
    Incompatible { theirs: u32, ours: VersionRange },
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for ConnectionError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe => Self::Closed,
            _ => error.downcast().map_or_else(Self::Io, Self::Malformed),
        }
    }
}

impl From<Elapsed> for ConnectionError {
    fn from(_: Elapsed) -> Self {
        Self::Silent
    }
}

/// It is a bare [`Socket`] during the handshake, and a [`StripedStream`] that can widen afterwards.
pub struct Connection<S = StripedStream>(RefCell<S>);

impl<S: AsyncRead + Unpin> Connection<S> {
    pub fn new(socket: S) -> Self {
        Self(RefCell::new(socket))
    }

    pub fn socket(&self) -> RefMut<'_, S> {
        self.0.borrow_mut()
    }

    pub fn into_socket(self) -> S {
        self.0.into_inner()
    }

    /// Reads one small frame, and not a byte beyond it.
    pub async fn receive_one(mut self: &Self) -> Result<Bytes, ConnectionError> {
        let mut prefix = [0; PREFIX_BYTES];
        self.read_exact(&mut prefix).await?;
        let prefix = Prefix::parse(&prefix, MAX_HELLO_BYTES)?;
        let mut message = vec![0; prefix.length];
        self.read_exact(&mut message).await?;
        prefix.verify(&message)?;
        Ok(message.into())
    }
}

impl Connection<Socket> {
    /// Reads so many bytes, and sends them back in one write.
    pub async fn echo(self, count: usize) -> io::Result<Self> {
        let (mut socket, mut bytes) = (self.into_socket(), vec![0; count]);
        socket.read_exact(&mut bytes).await?;
        socket.write_all(&bytes).await?;
        socket.flush().await.map(|()| Self::new(socket))
    }

    /// Waits for the other side to close. Closing first, with its bytes unread, would reset the
    /// connection, and it might never see what it was last told.
    pub async fn await_close(mut self: &Self) -> io::Result<()> {
        poll_fn(|cx| Pin::new(&mut *self.socket()).poll_shutdown(cx)).await?;
        tokio::io::copy(&mut self, &mut tokio::io::sink()).await.map(drop)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for &Connection<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket()).poll_read(cx, into)
    }
}
