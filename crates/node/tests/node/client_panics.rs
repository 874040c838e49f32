//! BUG-371: a panic in one of a client's tasks fails its calls, and hangs none.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use sennit::{Client, ClientOptions, Outage, ReadError, Start, Until};
use sennit_node::provision::CLUSTER_FILE;
use tokio::sync::Notify;

use crate::fixture::{Fixture, patiently};

/// Plants a panic in whichever of the client's tasks wakes it.
#[derive(Default)]
struct PanickingWaker(Notify);

impl Wake for PanickingWaker {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
        panic!("planted");
    }
}

/// A node's HTTP port keeps one such client for each token.
#[tokio::test]
async fn a_client_answers_after_a_panic_in_one_of_its_tasks() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let options = ClientOptions::from_file(fixture.path(CLUSTER_FILE)).unwrap();
    let session = Client::connect(options.timeout(Duration::from_secs(60))).await.unwrap().session();
    let (waker, mut first) = (Arc::new(PanickingWaker::default()), Box::pin(session.append(0, b"first")));
    assert!(first.as_mut().poll(&mut Context::from_waker(&Waker::from(waker.clone()))).is_pending());
    patiently(waker.0.notified()).await;
    let answer = tokio::time::timeout(Duration::from_secs(10), session.append(0, b"second")).await;
    assert!(answer.is_ok(), "an append had neither a stamp nor an error after 10 s");
}

#[tokio::test]
async fn a_follower_ends_after_a_panic_in_one_of_its_clients_tasks() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let client =
        Client::connect(ClientOptions::from_file(fixture.path(CLUSTER_FILE)).unwrap()).await.unwrap();
    let session = client.session();
    let mut follower = session.read([1], Start::Beginning, Until::Forever).await.unwrap();
    let (waker, mut append) =
        (Arc::new(PanickingWaker::default()), Box::pin(session.submit(0, b"first").await));
    assert!(append.as_mut().poll(&mut Context::from_waker(&Waker::from(waker))).is_pending());
    let ending = patiently(follower.next()).await.unwrap().unwrap_err();
    assert_eq!(ending, ReadError::Outage(Outage::Panicked));
    assert!(client.has_panicked());
}
