use super::*;

const IDLE: OwnQueues = OwnQueues { is_receiving: false, is_sending: false };

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Two ends whose clocks are far apart. The far one's microseconds wrap after a second.
#[derive(Default)]
struct Pair {
    near: Meter,
    far: Meter,
    now: Time,
}

impl Pair {
    fn far_time(&self) -> Time {
        self.now + Duration::from_micros((1 << 32) - 1_000_000)
    }

    fn exchange(&mut self, out: Duration, back: Duration, bytes: u64) {
        let stamp = self.near.stamp(self.now, IDLE);
        self.now = self.now + out;
        self.far.handle_stamp(self.far_time(), stamp);
        self.far.handle_whole(self.far_time(), stamp, 100);
        let stamp = self.far.stamp(self.far_time(), IDLE);
        self.now = self.now + back;
        self.near.handle_stamp(self.now, stamp);
        self.near.handle_whole(self.now, stamp, bytes);
    }

    fn warmed() -> Self {
        let mut pair = Self::default();
        (0..500).for_each(|_| pair.exchange(ms(1), ms(2), 100));
        pair
    }

    fn round_trip(&self) -> Option<Duration> {
        self.near.round_trip(self.now, IDLE)
    }
}

#[test]
fn the_round_trip_follows_a_lasting_delay_and_no_passing_one() {
    let mut pair = Pair::warmed();
    assert_eq!(pair.round_trip(), Some(ms(3)));
    (0..20).for_each(|turn| pair.exchange(ms(1), ms(2 + turn % 2 * 60), 100));
    assert_eq!(pair.round_trip(), Some(ms(3)));
    pair.exchange(ms(1), ms(900), 100);
    assert_eq!(pair.round_trip(), None);
    (0..6).for_each(|_| pair.exchange(ms(50), ms(50), 100));
    assert_eq!(pair.round_trip(), Some(ms(100)));
}

#[test]
fn the_mean_round_trip_counts_every_wait_and_lapses_in_a_lull() {
    let mut pair = Pair::warmed();
    assert_eq!(pair.near.mean_round_trip(pair.now), Some(ms(3)));
    (0..100).for_each(|turn| pair.exchange(ms(1), ms(2 + turn % 2 * 20), 100));
    assert!((ms(12)..ms(14)).contains(&pair.near.mean_round_trip(pair.now).unwrap()));
    assert_eq!(pair.near.mean_round_trip(pair.now + ms(1000)), None);
}

#[test]
fn the_rate_leaves_out_the_time_that_the_link_was_idle() {
    let mut pair = Pair::warmed();
    (0..5).for_each(|_| pair.exchange(ms(100), ms(12), 1_000_000));
    assert_eq!(pair.near.usual_bytes_per_s(), Some(100_000_000));
    assert!(pair.near.backlog(pair.now).is_none());
}

#[test]
fn a_slow_message_is_a_backlog_before_it_has_arrived() {
    let Pair { mut near, now, .. } = Pair::warmed();
    (1..=4).for_each(|part| _ = near.handle_part(now + ms(100 * part), 20_000 * part));
    let backlog = near.backlog(now + ms(400)).unwrap();
    assert_eq!((backlog.lasted, backlog.carried.bytes_per_s()), (ms(300), 200_000));
    assert!(near.backlog(now + ms(2000)).unwrap().carried.bytes_per_s() < 50_000);
}
