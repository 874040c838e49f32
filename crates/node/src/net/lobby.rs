//! Where callers wait until they have shown who they are.
//!
//! It holds a limited number, so strangers cannot use up the node's memory or files. When it is
//! full, the one who has waited longest is put out, so they cannot keep others out by idling either.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::process;

const MAX_STRANGERS: u64 = 1024;
/// Strangers may hold one in this many of the files that the process may open.
const FILES_PER_STRANGER: u64 = 16;

/// No one is put out sooner than this. It is time for a handshake from another continent, and yet
/// lets a caller through a full backlog of idlers before it gives up.
const GRACE: Duration = Duration::from_millis(400);

/// How often a lobby that cannot take anyone looks again.
const RETRY: Duration = Duration::from_millis(5);
/// The rest after `accept` has failed, as it does when the process is out of files.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

type Strangers = Rc<RefCell<BTreeMap<u64, (Instant, AbortHandle)>>>;

/// A caller's place in the lobby. Its task may be aborted for as long as it holds this.
pub struct Place {
    number: u64,
    strangers: Strangers,
}

impl Drop for Place {
    fn drop(&mut self) {
        self.strangers.borrow_mut().remove(&self.number);
    }
}

/// Accepts connections for ever, and runs `receive` for each as a task of its own.
pub async fn run<F: Future<Output = ()> + 'static>(
    listener: std::net::TcpListener,
    mut receive: impl FnMut(TcpStream, SocketAddr, Place) -> F,
) {
    let listener = TcpListener::from_std(listener).expect("a starting node can watch its listener");
    let capacity = MAX_STRANGERS.min(process::file_limit() / FILES_PER_STRANGER) as usize;
    let strangers = Strangers::default();
    for number in 0.. {
        let (tcp, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY).await;
                continue;
            }
        };
        while !make_room(&strangers, capacity) {
            sleep(RETRY).await;
        }
        let task = spawn_local(receive(tcp, address, Place { number, strangers: strangers.clone() }));
        strangers.borrow_mut().insert(number, (Instant::now(), task.abort_handle()));
    }
}

fn make_room(strangers: &Strangers, capacity: usize) -> bool {
    let mut strangers = strangers.borrow_mut();
    if strangers.len() >= capacity
        && let Some(oldest) = strangers.first_entry()
        && oldest.get().0.elapsed() >= GRACE
    {
        oldest.remove().1.abort();
    }
    strangers.len() < capacity
}
