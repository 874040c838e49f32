use std::collections::VecDeque;
use std::io::IoSlice;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use fastrand::Rng;
use sennit_wire::Time;
use sennit_wire::frame::Framer;

use super::*;

const MS: Duration = Duration::from_millis(1);

fn frames(sizes: impl IntoIterator<Item = usize>) -> Vec<u8> {
    let mut framer = Framer::default();
    // Payloads are full of bytes that look like tags.
    let message = |size: usize| Bytes::from_iter((0..size).map(|at| 0x7f + (at * 7 % 251 % 4) as u8));
    sizes.into_iter().for_each(|size| _ = framer.push(&message(size)));
    framer.drain().flatten().collect()
}

/// One direction of a stream, with a queue in place of each connection.
#[derive(Default)]
struct Pipe {
    striper: Striper,
    reassembler: Reassembler,
    wires: Vec<VecDeque<u8>>,
    received: Vec<u8>,
    signals: Vec<Signal>,
    /// How much a connection takes of a chunk that it is offered, and a reader of one that has just come.
    at_once_bytes: usize,
    in_place_bytes: usize,
}

impl Pipe {
    fn of(connections: usize) -> Self {
        let mut pipe = Self { wires: vec![VecDeque::new()], ..Self::default() };
        (1..connections).for_each(|_| pipe.add());
        pipe.drain();
        pipe
    }

    fn add(&mut self) {
        self.striper.add();
        self.striper.open(self.wires.len());
        self.reassembler.add();
        self.wires.push(VecDeque::new());
    }

    fn write(&mut self, now: Time, bytes: &[u8]) -> usize {
        let (front, back) = bytes.split_at(bytes.len() / 3);
        let slices = [front, &[], back].map(IoSlice::new);
        if !self.striper.is_direct() {
            return self.striper.push(now, &slices, |connection, pieces| {
                let (wire, offered) = (&mut self.wires[connection], pieces.iter().flat_map(|it| it.iter()));
                let before = wire.len();
                wire.extend(offered.take(self.at_once_bytes));
                wire.len() - before
            });
        }
        self.wires[0].extend(bytes);
        self.striper.record_direct(&slices, bytes.len());
        bytes.len()
    }

    fn send(&mut self, connection: usize, max_bytes: usize) -> usize {
        let unsent = self.striper.unsent(connection);
        let bytes = unsent.len().min(max_bytes);
        self.wires[connection].extend(&unsent[..bytes]);
        self.striper.record_sent(connection, bytes);
        bytes
    }

    fn receive(&mut self, connection: usize, max_bytes: usize) -> usize {
        if let Some((_, missing_bytes)) = self.reassembler.next_body().filter(|(next, _)| *next == connection)
        {
            let bytes = self.wires[connection].len().min(max_bytes).min(missing_bytes);
            self.received.extend(self.wires[connection].drain(..bytes));
            self.reassembler.skip_body(bytes);
            self.in_place_bytes += bytes;
            return bytes;
        }
        let bytes = self.wires[connection].len().min(max_bytes).min(self.reassembler.room(connection));
        let read = Vec::from_iter(self.wires[connection].drain(..bytes));
        let direct = if connection == 0 && self.reassembler.is_direct() {
            self.reassembler.skip_direct(&read)
        } else {
            0
        };
        self.received.extend(&read[..direct]);
        let mut reader = (&mut self.received).limit(self.at_once_bytes);
        self.reassembler.push(connection, &read[direct..], &mut reader, &mut self.signals).unwrap();
        bytes
    }

    fn deliver(&mut self, max_bytes: usize) -> usize {
        self.reassembler.pop(max_bytes, |piece| self.received.extend(piece)).unwrap()
    }

    fn drain(&mut self) {
        let step = |pipe: &mut Self, at| pipe.send(at, usize::MAX) + pipe.receive(at, usize::MAX);
        while (0..self.wires.len()).map(|at| step(self, at)).sum::<usize>() + self.deliver(usize::MAX) > 0 {}
    }

    fn remove_finished(&mut self) {
        if let Some(finished) = (1..self.wires.len()).find(|&at| self.reassembler.is_finished(at)) {
            self.striper.remove(finished);
            self.reassembler.remove(finished);
            self.wires.remove(finished);
        }
    }

    /// Writes so much in each millisecond for a second. Returns what each connection carried.
    fn shares(&mut self, began: Time, bytes_per_ms: usize) -> Vec<usize> {
        let (round, mut shares) = (frames([bytes_per_ms]), vec![0; self.wires.len()]);
        for ms in 1..=1000 {
            assert_eq!(self.write(began + ms * MS, &round), round.len());
            (0..shares.len()).for_each(|at| shares[at] += self.send(at, usize::MAX));
            self.wires.iter_mut().for_each(VecDeque::clear);
        }
        shares
    }
}

#[test]
fn a_stream_arrives_in_order_whatever_its_connections_do() {
    for seed in 0..300 {
        let (mut random, mut pipe, mut now) = (Rng::with_seed(seed), Pipe::of(1), Time::default());
        let size = |random: &mut Rng| {
            let bits = random.u32(..18);
            random.usize(..=1 << bits)
        };
        let stream = frames(Vec::from_iter((0..40).map(|_| size(&mut random))));
        let (mut left, mut closable) = (&stream[..], 0);
        while !left.is_empty() {
            now = now + Duration::from_micros(random.u64(..300));
            let (at, bytes) = (random.usize(..pipe.wires.len()), size(&mut random));
            pipe.at_once_bytes = bytes * 31 % 70_000;
            match random.u32(..100) {
                0..20 => left = &left[pipe.write(now, &left[..bytes.min(left.len())])..],
                20..45 => _ = pipe.send(at, bytes),
                45..70 => _ = pipe.receive(at, bytes),
                70..88 => _ = pipe.deliver(bytes),
                88..90 if closable + 1 == pipe.wires.len() && pipe.wires.len() < MAX_CONNECTIONS => {
                    pipe.add();
                    closable += 1;
                }
                90..93 if closable > 0 => {
                    pipe.striper.close(closable);
                    closable -= 1;
                }
                93 => pipe.striper.handle_congestion(now, 1 << random.u32(..34)),
                94 => pipe.striper.send_signal(Signal::Congested { bytes_per_s: seed }),
                _ => pipe.remove_finished(),
            }
        }
        pipe.drain();
        assert!(pipe.received == stream, "seed {seed}");
    }
}

#[test]
fn a_stream_that_has_narrowed_sends_plain_frames_again() {
    let (mut pipe, now, stream) = (Pipe::of(2), Time::default(), frames([24_000]));
    pipe.striper.handle_congestion(now, 1000);
    pipe.write(now, &stream);
    assert!(!pipe.striper.unsent(1).is_empty());
    pipe.striper.close(1);
    pipe.drain();
    pipe.remove_finished();
    pipe.write(now, &stream);
    pipe.drain();
    assert!(pipe.striper.is_direct() && pipe.reassembler.is_direct());
    pipe.write(now, &stream);
    assert!(pipe.wires[0] == stream);
}

#[test]
fn a_stream_uses_as_many_connections_as_its_rate_needs() {
    for (bytes_per_ms, connections) in [(1000, 1), (3000, 2), (9000, 5), (21_000, 8)] {
        let (mut pipe, now) = (Pipe::of(MAX_CONNECTIONS), Time::default());
        pipe.striper.handle_congestion(now, 4_000_000);
        let shares = pipe.shares(now, bytes_per_ms);
        assert_eq!(shares.iter().filter(|bytes| **bytes > 50_000).count(), connections, "{shares:?}");
        assert!(shares.iter().all(|bytes| *bytes < 3_000_000), "{shares:?}");
    }
}

#[test]
fn a_report_of_congestion_wears_off() {
    let (mut pipe, now) = (Pipe::of(MAX_CONNECTIONS), Time::default());
    pipe.striper.handle_congestion(now, 4_000_000);
    assert_eq!(pipe.shares(now + Duration::from_secs(80), 21_000)[1..], [0; MAX_CONNECTIONS - 1]);
    assert_eq!(pipe.shares(now + Duration::from_secs(1 << 30), 21_000)[1..], [0; MAX_CONNECTIONS - 1]);
}

#[test]
fn a_stalled_connection_is_passed_over_and_bounds_what_the_others_buffer() {
    let (mut pipe, now, stream) = (Pipe::of(3), Time::default(), frames([4 << 20]));
    pipe.striper.handle_congestion(now, 1000);
    let mut left = &stream[..];
    while !left.is_empty() {
        left = &left[pipe.write(now, left)..];
        [0, 2].into_iter().for_each(|at| _ = pipe.send(at, usize::MAX) + pipe.receive(at, usize::MAX));
        pipe.deliver(usize::MAX);
    }
    assert!(pipe.striper.unsent(1).len() < 96 << 10);
    let on_the_way: usize = pipe.wires.iter().map(VecDeque::len).sum();
    assert!(stream.len() - on_the_way < 3 * MAX_BUFFERED_BYTES);
    pipe.drain();
    assert!(pipe.received == stream);
}

#[test]
fn large_chunks_are_read_in_place_in_whatever_order_they_arrive() {
    let (mut pipe, now, stream) = (Pipe::of(4), Time::default(), frames([16 << 20]));
    pipe.striper.handle_congestion(now, 100 << 20);
    let mut left = &stream[..];
    while pipe.received.len() < stream.len() {
        left = &left[pipe.write(now, left)..];
        [3, 1, 2, 0].into_iter().for_each(|at| _ = pipe.send(at, usize::MAX) + pipe.receive(at, 100_000));
        pipe.deliver(usize::MAX);
    }
    assert!(pipe.received == stream);
    assert!(pipe.in_place_bytes > stream.len() * 7 / 10, "{}", pipe.in_place_bytes);
}

#[test]
fn a_receiver_that_takes_nothing_holds_little_of_the_senders_memory() {
    let (mut pipe, stream) = (Pipe::of(MAX_CONNECTIONS), frames([16 << 20]));
    pipe.striper.handle_congestion(Time::default(), 100 << 20);
    assert!(pipe.write(Time::default(), &stream) <= MAX_CONNECTIONS * (128 << 10));
    assert_eq!(pipe.write(Time::default(), &stream), 0);
}

#[test]
fn a_hostile_sender_gets_an_error() {
    let refuses = |bytes: &[u8]| {
        let mut reassembler = Reassembler::default();
        reassembler
            .push(0, bytes, &mut Vec::new(), &mut Vec::new())
            .and_then(|()| reassembler.pop(100, |_| ()))
            .is_err()
    };
    assert!(!refuses(&[1, 0, 0, CHUNK_TAG, 0, 0, 0, 0, 7]));
    assert!(refuses(&[1, 0, 0, CHUNK_TAG, 9, 0, 0, 0, 7]), "it leaves a gap that nothing can fill");
    assert!(refuses(&[0, 0, 1, CHUNK_TAG, 9, 0, 0, 0]), "so does a large chunk, which is never read");
    assert!(refuses(&[0, 0, 0, CHUNK_TAG, 0, 0, 0, 0]));
    assert!(refuses(&[0, 0, 9, CHUNK_TAG, 0, 0, 0, 0]));
    assert!(refuses(&[0, 1, 0, SIGNAL_TAG, 0, 0, 0, 0]));
    assert!(refuses(&[1, 0, 0, SIGNAL_TAG, 0, 0, 0, 0, 0]));
    let mut striper = Striper::default();
    striper.send_signal(Signal::Close);
    assert!(refuses(striper.unsent(0)), "the first connection is never closed by a signal");
}

/// The reports for a second in which 8,000 bytes come at each interval, after this much of a wait.
fn reports(interval: Duration, wait: impl Fn(u32) -> Duration) -> Vec<u64> {
    let (mut detector, began) = (CongestionDetector::default(), Time::default());
    let arrivals = (1..=Duration::from_secs(1).div_duration_f64(interval) as u32).filter_map(|count| {
        let now = began + count * interval;
        if !wait(count).is_zero() {
            detector.handle_wait(began + (count * interval - wait(count)));
        }
        detector.handle_bytes(8000, || now)
    });
    arrivals.collect()
}

#[test]
fn a_full_connection_is_reported_with_its_rate() {
    assert_eq!(reports(2 * MS, |_| 2 * MS), [4_000_000; 20]);
}

#[test]
fn short_waits_and_rare_ones_are_not_congestion() {
    assert_eq!(reports(2 * MS, |_| MS / 10), []);
    assert_eq!(reports(2 * MS, |count| if count % 10 == 0 { 2 * MS } else { Duration::ZERO }), []);
    assert_eq!(reports(200 * MS, |_| 200 * MS), []);
}

#[test]
fn only_a_path_that_is_both_short_and_fast_goes_unreported() {
    // A burst comes every 4 ms, and half of that time is spent waiting for its end.
    let is_reported = |round_trip, burst_bytes| {
        let mut detector = CongestionDetector::new(round_trip);
        (0..100).any(|count| {
            let began = Time::default() + count * 4 * MS;
            detector.handle_wait(began);
            detector.handle_bytes(burst_bytes, || began + 2 * MS).is_some()
        })
    };
    assert!(!is_reported(Some(MS / 10), 300_000));
    assert!(is_reported(Some(MS / 10), 100_000));
    assert!(is_reported(Some(2 * MS), 300_000));
    assert!(is_reported(None, 300_000));
}

#[test]
fn a_fast_path_between_regions_is_reported_only_when_it_is_nearly_full() {
    // A burst comes every 10 ms.
    let is_reported = |burst_bytes, wait_ms: u32| {
        let mut detector = CongestionDetector::between_regions();
        (0..100).any(|count| {
            let began = Time::default() + count * 10 * MS;
            detector.handle_wait(began);
            detector.handle_bytes(burst_bytes, || began + wait_ms * MS).is_some()
        })
    };
    assert!(!is_reported(750_000, 5));
    assert!(is_reported(250_000, 5), "it is slow");
    assert!(is_reported(2_000_000, 9), "it is nearly full");
}
