use std::future::poll_fn;
use std::time::Duration;

use sennit_wire::Wire;
use sennit_wire::frame::Framer;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::time::timeout;

use super::*;
use crate::Socket;
use crate::connection::Connection;
use crate::outbox::Outbox;
use crate::receiver::FrameReceiver;

/// A socket takes this much though nobody reads.
const MESSAGE_BYTES: usize = 60_001;

/// It has no poison in it.
fn text(length: usize, seed: usize) -> Vec<u8> {
    (0..length).map(|at| ((at + seed) % 251) as u8).collect()
}

fn lendable(message: &[u8]) -> Bytes {
    let mut bytes = allocate(message.len());
    let start = bytes.len();
    bytes.extend_from_slice(message);
    share(bytes, start)
}

fn buffer_of(message: &[u8]) -> Weak<Buffer> {
    BUFFERS.lock()[&(message.as_ptr().addr() / PAGE_BYTES * PAGE_BYTES)].clone()
}

fn unpaid_loans(message: &[u8]) -> usize {
    buffer_of(message).upgrade().unwrap().unpaid_loans.load(Ordering::Relaxed)
}

async fn connect() -> (Connection<Socket>, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (Connection::new(Socket::call(near, None).await.unwrap()), listener.accept().await.unwrap().0)
}

async fn drain(outbox: &Outbox, connection: &Connection<Socket>) {
    while outbox.bytes() > 0 {
        outbox.write_to(connection).await.unwrap();
    }
}

async fn read_all(mut reader: TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    // After a reset, what had arrived can still be read.
    reader.read_to_end(&mut bytes).await.ok();
    bytes
}

#[tokio::test]
async fn a_stalled_reader_gets_the_bytes_that_were_lent_though_their_buffer_is_poisoned() {
    for is_reset in [false, true] {
        let ((connection, reader), expected) = (connect().await, text(MESSAGE_BYTES, 0));
        let (outbox, message) = (Outbox::lending(), lendable(&expected));
        outbox.push([message.clone()]);
        drain(&outbox, &connection).await;
        outbox.record_read(1);
        assert_eq!(unpaid_loans(&message), 1);

        let buffer = buffer_of(&message);
        drop((outbox, message));
        assert_eq!(buffer.strong_count(), 0);
        if is_reset {
            connection.into_socket().reset();
        } else {
            drop(connection);
        }
        let received = read_all(reader).await;
        assert!(expected.starts_with(&received), "it was sent another's bytes");
        assert!(!received.is_empty() && (is_reset || received == expected));
    }
}

#[tokio::test]
async fn one_receiver_does_not_repay_the_loan_of_another() {
    let expected = text(MESSAGE_BYTES, 0);
    let (message, mut ends) = (lendable(&expected), Vec::new());
    for _ in 0..2 {
        let ((connection, reader), outbox) = (connect().await, Outbox::lending());
        outbox.push([message.clone()]);
        drain(&outbox, &connection).await;
        ends.push((outbox, reader));
    }
    let (outbox, reader) = ends.pop().unwrap();
    assert!(read_all(reader).await == expected);
    outbox.record_read(0);
    assert_eq!(unpaid_loans(&message), 1);

    let (buffer, (stalled, reader)) = (buffer_of(&message), ends.pop().unwrap());
    drop((stalled, message));
    assert_eq!(buffer.strong_count(), 0);
    assert!(read_all(reader).await == expected);
}

#[tokio::test]
async fn a_buffer_is_kept_until_its_last_byte_has_been_read() {
    let ((connection, _reader), outbox) = (connect().await, Outbox::lending());
    let message = lendable(&text(MESSAGE_BYTES, 0));
    let buffer = buffer_of(&message);
    outbox.push([Bytes::from_static(b"before"), message, Bytes::from_static(b"after")]);
    drain(&outbox, &connection).await;
    outbox.push([Bytes::from_static(b"unwritten")]);

    let later_bytes = "afterunwritten".len() as u64;
    outbox.record_read(later_bytes + 1);
    assert_eq!(buffer.strong_count(), 1);
    outbox.record_read(later_bytes);
    assert_eq!(buffer.strong_count(), 0);
}

#[tokio::test]
async fn an_ordinary_outbox_and_ordinary_memory_lend_nothing() {
    let ((connection, _reader), outbox) = (connect().await, Outbox::default());
    let message = lendable(&text(MESSAGE_BYTES, 0));
    outbox.push([message.clone()]);
    drain(&outbox, &connection).await;
    assert_eq!(unpaid_loans(&message), 0);
    assert!(Loan::of(&text(MESSAGE_BYTES, 0)).is_none());
}

#[tokio::test]
async fn what_a_full_socket_refuses_goes_to_no_other() {
    let ((full, _stalled), outbox) = (connect().await, Outbox::lending());
    outbox.push([lendable(&vec![POISON; 32 << 20])]);
    assert!(timeout(Duration::from_millis(50), drain(&outbox, &full)).await.is_err());

    let ((connection, reader), outbox, expected) =
        (connect().await, Outbox::lending(), text(MESSAGE_BYTES, 0));
    outbox.push([lendable(&expected)]);
    drain(&outbox, &connection).await;
    drop(connection);
    assert!(read_all(reader).await == expected);
}

/// As a node passes records on: from a receiver, to a reader that says what it has read.
#[tokio::test]
async fn messages_of_any_size_are_passed_on_whole() {
    let mut random = fastrand::Rng::with_seed(1);
    let lengths = [0, 100, MIN_LENT_BYTES - 1, MIN_LENT_BYTES, 300_000, 3 << 20];
    let (mut framer, mut expected) = (Framer::default(), Vec::new());
    for seed in 0..60 {
        let message = Bytes::from(text(lengths[random.usize(..lengths.len())], seed));
        framer.push(&message);
        expected.extend_from_slice(&message.to_bytes());
    }
    let frames = Vec::from_iter(framer.drain()).concat();

    let ((connection, mut reader), outbox) = (connect().await, Outbox::lending());
    let (mut receiver, mut source, mut buffers) = (FrameReceiver::new(4 << 20), &frames[..], Vec::new());
    receiver.prepare_for_lending();
    while !source.is_empty() {
        let pass_on = |message: Bytes| {
            buffers.extend((message.len() >= MIN_LENT_BYTES).then(|| buffer_of(&message)));
            outbox.push([message]);
            Ok(())
        };
        let (mut pass_on, limit_bytes) = (pass_on, random.usize(1..100_000));
        poll_fn(|cx| receiver.poll_receive(cx, &mut source, limit_bytes, &mut pass_on)).await.unwrap();
    }
    let mut received = vec![0; expected.len()];
    tokio::join!(drain(&outbox, &connection), async { reader.read_exact(&mut received).await.unwrap() });
    assert!(received == expected);
    assert!(buffers.len() > 20 && buffers.iter().all(|buffer| buffer.strong_count() > 0));
    outbox.record_read(0);
    assert!(buffers.iter().all(|buffer| buffer.strong_count() == 0));
}
