//! What the status makes of a healthy cluster's reports, and of each kind of trouble.

use sennit::Status;
use sennit::status::Reports;
use sennit_wire::*;
use serde_json::json;

/// Two regions of two nodes, with one lane, after `change` has had its way with east's reports.
fn status(change: impl FnOnce(&mut Reports)) -> Status {
    status_of_both(|regions| change(&mut regions[0].1))
}

fn status_of_both(change: impl FnOnce(&mut [(Origin, Reports)])) -> Status {
    let region = |name: &str| {
        let node = |id| NodeInfo { id: NodeId(id), name: format!("{name}-{id}"), ..NodeInfo::default() };
        Region { name: name.into(), nodes: vec![node(1), node(2)] }
    };
    let regions = vec![region("east"), region("far")];
    let cluster = Cluster {
        id: ClusterId(1),
        shards: 2,
        lanes: 1,
        stagger: 0,
        max_entry_bytes: 1,
        authority: None,
        kafka: Default::default(),
        regions,
    };
    let report = |node, other| {
        let (generation, copies) =
            (Generation(1), vec![CopyReport { origin: other, ..CopyReport::default() }]);
        let replica = |lane| ReplicaReport {
            lane,
            generation,
            head: node == NodeId(1),
            copies: copies.clone(),
            ..Default::default()
        };
        Report {
            node,
            routes: Routes {
                nodes: cluster.regions[0].nodes.clone(),
                lanes: vec![Route { generation, replicas: vec![NodeId(1), NodeId(2)] }; 2],
                ..Routes::default()
            },
            controller: ControllerReport {
                leader: Some(NodeId(1)),
                replicas_wanted: 2,
                founded: true,
                ..Default::default()
            },
            replicas: cluster.layout().all_lanes().map(replica).collect(),
            history: sennit_wire::HistoryReport { is_complete: true, ..Default::default() },
            regions: vec![RegionReport { origin: other, reachable: true, ..RegionReport::default() }],
            ..Report::default()
        }
    };
    let mut reports = [0, 1].map(|origin| {
        let nodes = cluster.regions[usize::from(origin)].nodes.iter();
        (
            Origin(origin),
            nodes.map(|node| (node.clone(), Some(report(node.id, Origin(1 - origin))))).collect(),
        )
    });
    change(&mut reports);
    Status::from_reports(&cluster, &reports)
}

fn with_each(change: impl Fn(&mut Report)) -> Status {
    status(|reports| reports.iter_mut().flat_map(|(_, report)| report).for_each(change))
}

#[test]
fn a_healthy_cluster_has_the_promised_fields() {
    let status = serde_json::to_value(status(|_| {})).unwrap();
    assert_eq!(status["healthy"], true);
    assert!(
        ["name", "region", "up", "pid", "address", "http"]
            .iter()
            .all(|field| status["nodes"][0].get(field).is_some())
    );
    let lane = ["region", "shards", "head", "replicas"].map(|field| status["lanes"][1][field].clone());
    assert_eq!(json!(lane), json!(["far", [0, 1], "far-1", ["far-1", "far-2"]]));
}

#[test]
fn each_kind_of_trouble_is_named() {
    let first = |status: Status| status.problems.first().cloned().filter(|_| !status.healthy).unwrap();
    assert_eq!(
        status(|reports| reports[1].1 = None).problems[..2],
        ["east-2 is down", "east's lane 0 is waiting: east-2 is down"]
    );
    assert_eq!(first(with_each(|report| report.routes.nodes.truncate(1))), "east-2 has not joined east yet");
    assert_eq!(first(with_each(|report| report.controller.leader = None)), "east's controller has no leader");
    assert_eq!(
        first(with_each(|report| report.controller.replicas_wanted = 3)),
        "east's lane 0 has 2 of 3 replicas"
    );
    assert_eq!(
        first(with_each(|report| report.replicas[1].generation = Generation(0))),
        "east's epoch lane is waiting: east-1 is not in generation 1"
    );
    assert_eq!(
        first(with_each(|report| report.replicas[0].learner = !report.replicas[0].head)),
        "east's lane 0 is catching up on east-2"
    );
    assert_eq!(
        first(with_each(|report| report.regions[0].reachable = false)),
        "east cannot reach far: the link is down"
    );
    assert!(
        with_each(|report| report.regions[0] =
            RegionReport { origin: Origin(1), retired: true, ..Default::default() })
        .healthy
    );
}

/// BUG-3940.
#[test]
fn regions_that_have_retired_each_other_are_not_healthy() {
    let status = status_of_both(|regions| {
        let reports = regions.iter_mut().flat_map(|(_, nodes)| nodes).flat_map(|(_, report)| report);
        reports.for_each(|report| report.regions[0].retired = true)
    });
    assert!(!status.healthy && status.problems[0].starts_with("east was retired by a region that is itself"));
}

/// BUG-3941.
#[test]
fn a_hung_disk_is_a_problem_though_nothing_waits_for_it() {
    assert!(with_each(|report| report.disk.busy_ms = 1500).healthy);
    let status = with_each(|report| report.disk.busy_ms = 30_000);
    assert_eq!(status.problems[0], "east-1's disk has not finished a write for 30 s");
}

/// BUG-3942.
#[test]
fn a_full_node_with_no_lanes_is_a_problem_unless_it_is_excused() {
    let mut status = status(|reports| {
        let (info, mut report) = reports[1].clone();
        let spare = NodeInfo { id: NodeId(3), name: "east-3".into(), ..info };
        if let Some(report) = &mut report {
            (report.node, report.replicas, report.disk.full) = (spare.id, Vec::new(), true);
        }
        reports.push((spare.clone(), report));
        reports.iter_mut().flat_map(|(_, report)| report).for_each(|it| it.routes.nodes.push(spare.clone()));
    });
    assert_eq!(status.problems, ["east-3's disk is full, so it is given no lanes"]);
    status.excuse_full_disks();
    assert!(status.healthy);
}

/// BUG-3943.
#[test]
fn a_drain_that_has_yet_to_move_its_lanes_gets_a_warning() {
    let status = with_each(|report| report.controller.draining = vec![NodeId(2)]);
    assert_eq!(status.warnings, ["east-2 is draining, and keeps its lanes until other nodes can take them"]);
}

#[test]
fn lag_and_old_reservations_name_their_lane() {
    let status = with_each(|report| {
        let at = |index, wall_ms| StreamState {
            position: Position { index, ..Position::default() },
            entries: 10 * index,
            newest_entry: Epoch(index),
            wall_ms,
            ..StreamState::default()
        };
        (report.replicas[0].copies[0].tip, report.replicas[0].copies[0].offered) = (at(1, 1000), at(5, 4000));
        report.wall_ms = 4000;
        report.replicas[0].reservations =
            vec![ReservationReport { shard: Shard(1), coordinator: Lane(3), age_ms: 5000 }];
    });
    let lag = &status.lag[0];
    assert_eq!((lag.lag_ms, lag.entries, lag.cause.as_deref()), (3000, 40, Some("east's lane 0 is behind")));
    assert!(status.to_string().contains("readers of shard 1 in east have waited 5000 ms for lane 3"));
}

#[test]
fn a_region_is_called_a_relay_only_while_it_reaches_the_origin() {
    let region = |name: &str| Region { name: name.into(), nodes: vec![NodeInfo::default()] };
    let regions = ["east", "central", "far"].map(region).into();
    let cluster = Cluster {
        id: ClusterId(1),
        shards: 1,
        lanes: 1,
        stagger: 0,
        max_entry_bytes: 1,
        authority: None,
        kafka: Default::default(),
        regions,
    };
    // What central and far say of east, when far pulls east's stream from central.
    let reports = |reachable, source| -> Reports {
        let copies = vec![CopyReport { origin: Origin(0), source: Some(source), ..CopyReport::default() }];
        let report = Report {
            routes: Routes {
                lanes: vec![Route { generation: Generation(0), replicas: vec![NodeId(0)] }; 2],
                ..Routes::default()
            },
            replicas: vec![ReplicaReport { copies, ..Default::default() }],
            regions: vec![RegionReport { origin: Origin(0), reachable, ..RegionReport::default() }],
            ..Report::default()
        };
        vec![(NodeInfo::default(), Some(report))]
    };
    for (reachable, cause) in [(true, "the link is down; relayed by central"), (false, "the link is down")] {
        let reports = [(Origin(1), reports(reachable, Origin(0))), (Origin(2), reports(false, Origin(1)))];
        let status = Status::from_reports(&cluster, &reports);
        let lag = status.lag.iter().find(|lag| (&*lag.from, &*lag.to) == ("east", "far")).unwrap();
        assert_eq!(lag.cause.as_deref(), Some(cause));
    }
}

/// East-2 has been ordered to drain, and the map has moved its lanes.
fn is_drained(change: fn(&mut Report)) -> bool {
    let status = with_each(|report| {
        report.routes.lanes.iter_mut().for_each(|route| route.replicas = vec![NodeId(1)]);
        report.controller.draining.push(NodeId(2));
        change(report);
    });
    status.is_drained("east-2")
}

/// BUG-5003.
#[test]
fn a_node_that_may_have_the_only_copy_is_not_drained() {
    assert!(!is_drained(|it| it.history.diverged_lanes.extend((it.node == NodeId(2)).then_some(Lane(0)))));
    assert!(!is_drained(|it| it.controller.is_stopped = it.node == NodeId(2)));
    assert!(!is_drained(|it| it.bucket.lost_records = 1));
    assert!(!is_drained(|it| it.bucket.lacks_identity = true));
    assert!(is_drained(|it| it.bucket.lacks_identity = it.node == NodeId(2)), "only its own mount is wrong");
}

#[test]
fn a_drain_is_complete_only_once_the_lanes_serve_without_the_node() {
    assert!(is_drained(|_| {}));
    assert!(!is_drained(|it| it.replicas[0].waiting = Some("it is recovering".into())));
    assert!(!is_drained(|it| it.routes.lanes[0].generation = Generation(2)));
    assert!(!is_drained(|it| it.replicas[0].learner = true));
    assert!(!is_drained(|it| it.controller.draining.clear()), "the map is from before the order");
    assert!(!is_drained(|it| it.controller.leader = None), "the map may be from an earlier drain");
}

#[test]
fn a_drain_counts_only_copies_that_their_holders_confirm() {
    fn count(report: &mut Report, holds_since: Option<InventoryVersion>) {
        report.history.inventories = vec![(NodeId(1), (BootId(1), 5))];
        report.history.holds_since = holds_since;
    }
    assert!(is_drained(|it| count(it, Some((BootId(1), 5)))));
    assert!(!is_drained(|it| count(it, Some((BootId(1), 6)))), "it has released some since");
    assert!(!is_drained(|it| count(it, Some((BootId(2), 0)))), "it may have come back with an empty disk");
    assert!(!is_drained(|it| count(it, None)), "it is about to release some");
}

#[test]
fn a_region_that_has_stopped_is_not_said_to_serve() {
    let status = with_each(|report| report.controller.regions_ahead = vec![Origin(1)]).to_string();
    assert!(status.starts_with("east: 0 of 2 lanes serving"), "{status}");
    assert!(status.contains("east has stopped, because it has lost entries that far holds"), "{status}");
}

#[test]
fn a_region_that_was_never_given_settings_is_named_if_another_has_some() {
    let status = with_each(|it| it.settings = RegionSettings { revision: 1, ..Default::default() });
    assert!(status.healthy, "{status}");
    let bucket = Some("s3://acme-{region}".to_owned());
    let status = with_each(|it| {
        it.settings = RegionSettings { revision: 1, bucket: bucket.clone(), ..Default::default() }
    });
    assert!(
        status.problems[0].starts_with("far has never been given settings, and east has some"),
        "{status}"
    );
    assert_eq!(status.regions[0].settings.as_ref().unwrap().bucket.as_deref(), Some("s3://acme-east"));
}
