//! The promises that have a time limit, each just kept and just broken.

use sennit_checker::Promise::*;
use sennit_checker::*;

use crate::script::*;

const CUT: Event = Event::Split { between: [EAST, FAR] };

fn timed() -> Script {
    let mut script = Script::new();
    let second = Some(1000);
    script.header.bounds = Bounds {
        dead_client_ms: Some(2000),
        local_wait_ms: second,
        relay_ms: second,
        heal_ms: second,
        ..Bounds::default()
    };
    script
}

#[test]
fn a_dead_clients_append_appears_too_late() {
    let mut script = timed();
    script.begin(1, EAST, &[0]).mark(Event::ClientDied { client: 1 }).wait_ms(2000);
    assert_eq!(script.replay(EAST, &[0], &[]).passes().evidence_for(DeadClients), 1);
    script.replay(EAST, &[0], &[1]).breaks(DeadClients);
    script.header.bounds.dead_client_ms = None;
    script.passes();
}

#[test]
fn a_dead_clients_append_appears_in_time() {
    let mut script = timed();
    script.begin(1, EAST, &[0]).mark(Event::ClientDied { client: 1 }).wait_ms(1990);
    script.replay(EAST, &[0], &[]).replay(EAST, &[0], &[1]).passes();
}

#[test]
fn an_append_waits_for_the_heal() {
    let mut script = timed();
    script.mark(CUT).begin(1, EAST, &[0]).wait_ms(1000).mark(Event::Healed).acknowledge(1).breaks(Splits);
}

#[test]
fn a_read_never_ends_during_a_split() {
    let mut script = timed();
    script
        .mark(CUT)
        .reader(EAST, &[0], Start::Oldest, Until::End)
        .wait_ms(1000)
        .mark(Event::Healed)
        .breaks(Splits);
}

/// BUG-3762.
#[test]
fn a_reader_waits_only_while_it_is_asked() {
    for (before_ms, after_ms) in [(0, 0), (1000, 0), (0, 1000), (600, 600)] {
        let mut script = timed();
        script.mark(CUT).reader(EAST, &[0], Start::Oldest, Until::End).wait_ms(before_ms);
        script.mark(Event::ReadPaused { reader: 101, nanos: 2_000_000_000 }).wait_ms(2000 + after_ms);
        script.stop(Ending::ReachedEnd).mark(Event::Healed);
        assert_eq!(script.report().is_clean(), before_ms + after_ms == 0);
    }
}

#[test]
fn a_node_fault_or_a_pause_excuses_a_wait() {
    let mut script = timed();
    script.mark(CUT).begin(1, EAST, &[0]).begin(2, FAR, &[0]).mark(Event::ClientPaused { client: 2 });
    script.mark(Event::NodeFault { region: EAST, node: "east-1".into(), what: "kill".into() }).wait_ms(1000);
    script
        .mark(Event::NodeRecovered { region: EAST, node: "east-1".into() })
        .acknowledge(1)
        .acknowledge(2)
        .passes();
    script.begin(3, EAST, &[0]).wait_ms(1000).acknowledge(3).breaks(Splits);
}

#[test]
fn entries_are_not_relayed() {
    let mut script = timed();
    script.follow(FAR, &[0], &[]).mark(CUT).append(1, EAST, &[0]).wait_ms(2000).gets(&[1]).breaks(Splits);
}

#[test]
fn a_region_with_no_path_is_only_stale() {
    let mut script = timed();
    script.follow(FAR, &[0], &[]).mark(CUT).mark(Event::Split { between: [CENTRAL, FAR] });
    script.append(1, EAST, &[0]).wait_ms(5000).mark(Event::Healed).wait_ms(990).gets(&[1]);
    assert_eq!(script.wait_ms(20).mark(Event::Settled).passes().evidence_for(Healing), 1);
}

#[test]
fn entries_do_not_flow_after_a_heal() {
    let mut script = timed();
    script.follow(FAR, &[0], &[]).mark(CUT).append(1, EAST, &[0]);
    script.mark(Event::Healed).wait_ms(1000).gets(&[1]).breaks(Healing);
}
