//! A stretch of network in front of a node, which counts what crosses it and can be cut.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

#[derive(Default)]
pub struct Relay {
    pub address: String,
    pub accepted: AtomicU64,
    pub forwarded_bytes: AtomicU64,
    /// A connection that loses anything stays open, and never carries that way again.
    pub cut_forth: AtomicBool,
    pub cut_back: AtomicBool,
}

impl Relay {
    pub async fn to(callee: String) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relay = Arc::new(Self { address: listener.local_addr().unwrap().to_string(), ..Self::default() });
        let shared = relay.clone();
        tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                shared.accepted.fetch_add(1, SeqCst);
                tokio::spawn(shared.clone().carry(caller, callee.clone()));
            }
        });
        relay
    }

    async fn carry(self: Arc<Self>, mut caller: TcpStream, callee: String) {
        let Ok(mut callee) = TcpStream::connect(callee).await else { return };
        let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
        tokio::select! {
            () = self.one_way(from_caller, to_callee, &self.cut_forth) => {}
            () = self.one_way(from_callee, to_caller, &self.cut_back) => {}
        }
    }

    async fn one_way(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, cut: &AtomicBool) {
        let (mut buffer, mut lost) = (vec![0; 64 << 10], false);
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            lost |= cut.load(SeqCst);
            if !lost {
                self.forwarded_bytes.fetch_add(length as u64, SeqCst);
                to.write_all(&buffer[..length]).await.ok();
            }
        }
    }
}
