//! A caller that speaks frames by hand, and so can say what the SDK never would.

use std::sync::Arc;

use bytes::BytesMut;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};
use sennit_wire::frame::{self, Framer, Front};
use sennit_wire::{CLIENT_VERSION, Caller, Greeting, Hello, Response, VersionRange, Wire};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::fixture::{Fixture, patiently};

/// Every raw caller calls this node.
const CALLEE: &str = "east-1";

trait Duplex: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Duplex for T {}

pub struct Raw {
    stream: Box<dyn Duplex>,
    received: BytesMut,
}

pub fn hello(fixture: &Fixture, caller: Caller) -> Hello {
    let (cluster, callee) = (&fixture.cluster, fixture.node(CALLEE).id);
    Hello { versions: VersionRange::CLIENT, cluster: cluster.id, layout: cluster.layout(), callee, caller }
}

impl Raw {
    pub async fn plain(fixture: &Fixture) -> Self {
        let tcp = TcpStream::connect(&fixture.node(CALLEE).address).await.unwrap();
        tcp.set_nodelay(true).unwrap();
        Self { stream: Box::new(tcp), received: BytesMut::new() }
    }

    /// With the certificate of a node of some cluster, or with none.
    pub async fn tls(fixture: &Fixture, identity: Option<(&Fixture, &str)>) -> Self {
        Self::plain(fixture).await.secured(fixture, identity).await
    }

    /// A request to the HTTP port, with a body of `body_bytes` that has yet to be sent.
    pub async fn http(fixture: &Fixture, token: &str, request: &str, body_bytes: usize) -> Self {
        let tcp = TcpStream::connect(fixture.node(CALLEE).http.as_ref().unwrap()).await.unwrap();
        tcp.set_nodelay(true).unwrap();
        let mut raw = Self { stream: Box::new(tcp), received: BytesMut::new() }.secured(fixture, None).await;
        let headers = format!("Host: node\r\nAuthorization: Bearer {token}\r\nContent-Length: {body_bytes}");
        raw.write(format!("{request} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).await;
        raw
    }

    /// Reads no further than an HTTP answer's status.
    pub async fn status(&mut self) -> u16 {
        let mut start = *b"HTTP/1.1 200";
        patiently(self.stream.read_exact(&mut start)).await.unwrap();
        str::from_utf8(&start[9..]).unwrap().parse().unwrap()
    }

    async fn secured(self, fixture: &Fixture, identity: Option<(&Fixture, &str)>) -> Self {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(fixture.path("authority.pem")).unwrap()).unwrap();
        #[allow(deprecated, reason = "the only provider here is ring")]
        let config = ClientConfig::builder().with_root_certificates(roots);
        let config = match identity.map(|(owner, name)| owner.path(name)) {
            None => config.with_no_client_auth(),
            Some(folder) => {
                let certificate = CertificateDer::from_pem_file(folder.join("node.pem")).unwrap();
                let key = PrivateKeyDer::from_pem_file(folder.join("node.key")).unwrap();
                config.with_client_auth_cert(vec![certificate], key).unwrap()
            }
        };
        let handshake = TlsConnector::from(Arc::new(config));
        let stream = handshake.connect(CALLEE.try_into().unwrap(), self.stream);
        Self { stream: Box::new(stream.await.unwrap()), received: BytesMut::new() }
    }

    /// A client that the node has welcomed, if it will.
    pub async fn client(fixture: &Fixture, token: Option<&str>) -> Option<Self> {
        let secure = fixture.cluster.authority.is_some();
        let mut raw = if secure { Self::tls(fixture, None).await } else { Self::plain(fixture).await };
        let greeting = raw.greet(&hello(fixture, Caller::Client { token: token.map(Into::into) })).await;
        (greeting == Some(Greeting::Welcome(CLIENT_VERSION))).then_some(raw)
    }

    pub async fn greet(&mut self, hello: &impl Wire) -> Option<Greeting> {
        self.send(hello).await;
        self.receive().await
    }

    pub async fn send(&mut self, message: &impl Wire) {
        let mut framer = Framer::default();
        framer.push_at(CLIENT_VERSION, message).unwrap();
        self.write(&framer.drain().collect::<Vec<_>>().concat()).await;
    }

    /// A failure to write shows when the caller next reads.
    pub async fn write(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).await.ok();
        self.stream.flush().await.ok();
    }

    /// Returns nothing once the node has closed the connection.
    pub async fn receive<T: Wire>(&mut self) -> Option<T> {
        self.receive_at(CLIENT_VERSION).await
    }

    pub async fn receive_at<T: Wire>(&mut self, version: u32) -> Option<T> {
        loop {
            if let Front::Message(message) = frame::take(&mut self.received, frame::MAX_FRAME_BYTES).unwrap()
            {
                return Some(T::from_bytes_at(message, version).unwrap());
            }
            patiently(self.stream.read_buf(&mut self.received)).await.ok().filter(|bytes| *bytes > 0)?;
        }
    }

    /// Whatever bytes come next, whether or not they are frames.
    pub async fn read(&mut self) -> BytesMut {
        if self.received.is_empty() {
            assert!(patiently(self.stream.read_buf(&mut self.received)).await.unwrap() > 0, "it was closed");
        }
        self.received.split()
    }

    /// The next response that was asked for.
    pub async fn answer(&mut self) -> Option<Response> {
        loop {
            match self.receive().await? {
                Response::Routes(_) | Response::Pong { .. } | Response::Unheard => {}
                answer => return Some(answer),
            }
        }
    }

    pub async fn until_closed(mut self) {
        patiently(tokio::io::copy(&mut self.stream, &mut tokio::io::sink())).await.ok();
    }
}
