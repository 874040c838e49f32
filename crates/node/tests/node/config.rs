//! Mistakes that stop a node from starting, and what it says about each.

use std::fs;

use sennit::{Start, Status, Until};
use sennit_node::provision::{self, Site};
use sennit_node::{Node, NodeConfig, NodeError};
use sennit_protocol::Tuning;

use crate::fixture::{Fixture, eventually, patiently};

fn complaint(fixture: &Fixture, name: &str) -> String {
    Node::start(&fixture.config_file(name), false).err().expect("the node should not start").to_string()
}

#[test]
fn each_mistake_in_a_config_is_named() {
    let fixture = Fixture::plain(&[("east", 3)]);
    let good = "name = 'east-1'\ncluster = '../cluster.toml'\ndata = 'data'\n";
    for (text, expected) in [
        (good.replace("east-1", "west-1"), "it has east-1, east-2, east-3"),
        (good.replace("../", ""), "cannot read"),
        (good.replace("data = 'data'", ""), "missing field `data`"),
        (good.replace("'data'", "'node.toml'"), "cannot open the data folder"),
        (good.replace("'data'", "''"), "data is empty"),
        (good.replace("../cluster.toml", ""), "cluster is empty"),
        (format!("{good}tokens = ''"), "tokens is empty"),
        (format!("{good}thread = 3"), "unknown field `thread`"),
        (format!("{good}threads = 0"), "threads must be"),
        (format!("{good}listen = 'nowhere'"), "cannot listen on nowhere"),
        (format!("{good}tokens = 'absent.toml'"), "absent.toml"),
        (format!("{good}[dial]\neast-2 = 'localhost'"), "host:port"),
        (format!("{good}[storage]\nmax_bytes = 'lots'"), "max_bytes"),
        (format!("{good}[storage]\ncompact_after = 'old'"), "compact_after"),
        (format!("{good}[storage]\nretain_bytes = '1GiB'"), "`sennit admin set --retain-bytes`"),
        (format!("{good}[storage]\nretain_age = '7d'"), "`sennit admin set --retain-age`"),
        (format!("{good}[storage]\nbucket = '/mnt'"), "`sennit admin set --bucket`"),
        (format!("{good}[storage]\nsegment_bytes = 1"), "segment_bytes"),
        (format!("{good}[tuning]\nmin_replicas = 9"), "min_replicas"),
        (format!("{good}[tls]\ncertificate = 'node.pem'\nkey = 'node.key'"), "names no authority"),
    ] {
        fs::write(fixture.config_file("east-1"), &text).unwrap();
        let complaint = complaint(&fixture, "east-1");
        assert!(complaint.contains(expected), "{text}\n{complaint}");
    }
}

/// BUG-4120.
#[test]
fn a_region_with_fewer_nodes_than_min_replicas_does_not_start() {
    for (nodes, min_replicas) in [(1, Tuning::default().min_replicas), (2, 3)] {
        let fixture = Fixture::plain(&[("east", nodes), ("far", 3)]);
        fixture.configure("east-1", |config| config.tuning = Tuning { min_replicas, ..Tuning::default() });
        let complaint = complaint(&fixture, "east-1");
        assert!(complaint.contains(&format!("set `min_replicas = {nodes}` under [tuning]")), "{complaint}");
    }
}

/// BUG-4120. A node that is only listed holds no copy.
#[tokio::test]
async fn a_region_of_one_node_keeps_its_choice_of_one_copy_until_another_has_joined() {
    let mut fixture = Fixture::secure(&[("east", 1)]).started();
    let (admin, two_copies) = (fixture.admin.clone(), |it: &mut NodeConfig| it.tuning = Tuning::default());
    fixture.client("east", &admin).await.session().append(0, b"kept").await.unwrap();
    drop(fixture.take("east-1"));
    let newcomer = fixture.add_node("east");
    fixture.configure("east-1", two_copies);
    assert!(complaint(&fixture, "east-1").contains("set `min_replicas = 1`"));

    let names = ["east-1", &newcomer.name];
    for name in names {
        fixture.configure(name, |it| it.tuning = Tuning { min_replicas: 1, ..Tuning::default() });
        fixture.start(name);
    }
    let client = fixture.client("east", &admin).await;
    let has_two_copies = |status: &Status| status.lanes.iter().all(|lane| lane.replicas.len() == 2);
    eventually(async || {
        let status = Status::gather(std::slice::from_ref(&client)).await;
        status.healthy && has_two_copies(&status)
    })
    .await;
    for name in names {
        drop(fixture.take(name));
        fixture.configure(name, two_copies);
        fixture.start(name);
    }
    let mut reader = client.session().read([0], Start::Beginning, Until::End).await.unwrap();
    assert_eq!(patiently(reader.next()).await.unwrap().unwrap().data, "kept");
}

#[test]
fn sizes_and_ages_may_be_written_with_units() {
    let text = "name = 'a'\ncluster = 'b'\ndata = 'c'\n[storage]\ncompact_after = '7d'\nmax_bytes = '100GiB'";
    let config: NodeConfig = toml::from_str(text).unwrap();
    assert_eq!(config.storage.max_bytes, Some(100 << 30));
    assert_eq!(config.storage.compact_after.unwrap().as_secs(), 7 * 24 * 3600);
    assert_eq!(toml::from_str::<NodeConfig>(&config.to_toml()).unwrap().storage, config.storage);
}

#[test]
fn a_node_will_not_listen_beyond_loopback_without_both_tls_and_tokens() {
    let is_exposed = |fixture: &Fixture, insecure| {
        matches!(Node::start(&fixture.config_file("east-1"), insecure), Err(NodeError::Exposed(_)))
    };
    // This address is kept for documentation, so even a node that may listen on it cannot.
    let beyond = || Some("192.0.2.1:7400".to_owned());
    let plain = Fixture::plain(&[("east", 1)]);
    plain.configure("east-1", |config| config.http_listen = beyond());
    assert!(is_exposed(&plain, false) && !is_exposed(&plain, true));

    let secure = Fixture::secure(&[("east", 1)]);
    secure.configure("east-1", |config| config.listen = beyond());
    assert!(!is_exposed(&secure, false));
    secure.configure("east-1", |config| config.tokens = None);
    assert!(is_exposed(&secure, false));
}

#[test]
fn a_node_will_not_start_with_the_wrong_certificate_or_key() {
    let (fixture, other) = (Fixture::secure(&[("east", 4)]), Fixture::secure(&[("east", 4)]));
    fs::copy(fixture.path("east-4/node.pem"), fixture.path("east-1/node.pem")).unwrap();
    assert!(complaint(&fixture, "east-1").contains("would not take this for east-1's certificate"));
    fs::copy(other.path("east-2/node.pem"), fixture.path("east-2/node.pem")).unwrap();
    assert!(complaint(&fixture, "east-2").contains("would not take this for east-2's certificate"));
    fs::copy(fixture.path("east-4/node.key"), fixture.path("east-3/node.key")).unwrap();
    assert!(complaint(&fixture, "east-3").contains("node.key"));
    fixture.configure("east-4", |config| config.tls = None);
    assert!(complaint(&fixture, "east-4").contains("[tls] needs a certificate"));
}

#[test]
fn a_data_folder_serves_only_its_own_node_and_one_process_at_a_time() {
    let (mut fixture, other) = (Fixture::plain(&[("east", 2)]), Fixture::plain(&[("east", 2)]));
    fixture.start("east-1");
    assert!(complaint(&fixture, "east-1").contains("cannot open the data folder"));
    drop(fixture.take("east-1"));
    for (thief, name) in [(&fixture, "east-2"), (&other, "east-1")] {
        thief.configure(name, |config| config.data = fixture.path("east-1/data"));
        assert!(complaint(thief, name).contains("cannot use the data"));
    }
}

/// BUG-471. A folder in a file's place stands in for a disk that fails reads.
#[tokio::test]
async fn a_node_waits_for_a_read_error_at_its_start_to_pass() {
    let mut fixture = Fixture::secure(&[("east", 1)]).started();
    fixture.client("east", &fixture.admin).await.session().append(0, "kept").await.unwrap();
    drop(fixture.take("east-1"));
    let (identity, aside) = (fixture.path("east-1/data/identity"), fixture.path("aside"));
    fs::rename(&identity, &aside).and_then(|()| fs::create_dir(&identity)).unwrap();
    let mending = std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_secs(1));
        fs::remove_dir(&identity).and_then(|()| fs::rename(&aside, &identity)).unwrap();
    });
    fixture.start("east-1");
    mending.join().unwrap();
    let session = fixture.client("east", &fixture.admin).await.session();
    let mut reader = session.read([0], Start::Beginning, Until::Forever).await.unwrap();
    assert_eq!(patiently(reader.next()).await.unwrap().unwrap().data, "kept");
}

#[test]
fn init_never_overwrites_a_cluster_and_writes_nothing_for_a_bad_one() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let region = |name: &str, sites: &[&str]| {
        [(name.into(), sites.iter().map(|site| site.parse().unwrap()).collect())]
    };
    assert!(provision::init(&fixture.path(""), 8, 2, &region("east", &["a"]), &Default::default()).is_err());
    for (shards, regions) in
        [(8, region("east", &["a", "a"])), (8, region("far east", &["a"])), (1, region("east", &["a"]))]
    {
        assert!(provision::init(&fixture.path("second"), shards, 2, &regions, &Default::default()).is_err());
        assert!(!fixture.path("second").exists());
    }
    assert!(["", ":1", "a:b", "a:65000"].iter().all(|site| site.parse::<Site>().is_err()));
    assert_eq!("[::1]@rack".parse::<Site>().unwrap().address, "[::1]:7400");
}

#[tokio::test]
async fn a_node_that_sets_listen_is_a_kafka_broker_only_if_it_sets_kafka_listen() {
    let fixture = Fixture::plain(&[("east", 3)]);
    for (name, is_broker) in [("east-1", false), ("east-2", true)] {
        let node = fixture.node(name);
        fixture.configure(name, |config| {
            config.listen = Some(node.address.clone());
            config.kafka_listen = if is_broker { node.kafka.clone() } else { None };
        });
    }
    let fixture = fixture.started();
    let client = fixture.client("east", &fixture.admin).await;
    let brokers = || Vec::from_iter(client.topology().nodes().iter().map(|node| node.kafka.is_some()));
    eventually(async || brokers() == [false, true, true]).await;
    assert!(std::net::TcpStream::connect(fixture.node("east-1").kafka.as_ref().unwrap()).is_err());
}

/// BUG-1905.
#[test]
fn no_node_is_added_with_a_key_that_is_not_the_authoritys() {
    for replaced in ["authority.pem", "authority.key"] {
        let (fixture, other) = (Fixture::secure(&[("east", 1)]), Fixture::secure(&[("east", 1)]));
        fs::copy(other.path(replaced), fixture.path(replaced)).unwrap();
        let cluster_file = fixture.path(provision::CLUSTER_FILE);
        let before = fs::read(&cluster_file).unwrap();
        let error = provision::add_node(&cluster_file, "east", &"127.0.0.1".parse().unwrap()).unwrap_err();
        assert!(error.to_string().contains("authority.key: what this key signs"), "{error}");
        assert_eq!(fs::read(&cluster_file).unwrap(), before);
        assert!(!fixture.path("east-2").exists());
    }
}
