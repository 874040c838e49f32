//! The async shell against a node that is played by the test, over real sockets.

use bytes::BytesMut;
use sennit::{Client, ClientOptions, ConnectError, ReadError, Start, Status, Until};
use sennit_wire::frame::{self, Framer, Front};
use sennit_wire::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

struct Peer(TcpStream, BytesMut);

impl Peer {
    async fn accept(listener: &TcpListener, greeting: Greeting) -> Self {
        let mut peer = Self(listener.accept().await.unwrap().0, BytesMut::new());
        let (token, echoed_bytes) = match peer.hear::<Hello>().await.unwrap().caller {
            Caller::Client { token } => (token, 0),
            Caller::TestingClient { token, .. } => (token, PATH_TEST_BYTES),
            // A client that happens to be between connections also asks where the nodes are.
            Caller::Discovery { .. } => return Box::pin(Self::accept(listener, greeting)).await,
            caller => panic!("{caller:?} is no client"),
        };
        assert_eq!(token.as_deref(), Some("secret"));
        peer.say(greeting).await;
        let mut padding = vec![0; echoed_bytes];
        peer.0.read_exact(&mut padding).await.unwrap();
        peer.0.write_all(&padding).await.unwrap();
        peer
    }

    async fn welcome(listener: &TcpListener) -> Self {
        let mut peer = Self::accept(listener, Greeting::Welcome(CLIENT_VERSION)).await;
        let lanes = vec![Route { generation: Generation(1), replicas: vec![NodeId(1)] }; 2];
        peer.say(Response::Routes(Box::new(Routes { version: (1, 1), lanes, ..Routes::default() }))).await;
        peer.say(Response::Pong { clock: Stamp::ZERO, region_uuid: RegionUuid(1), is_current: true }).await;
        peer
    }

    async fn say(&mut self, message: impl Wire) {
        let mut framer = Framer::default();
        framer.push_at(CLIENT_VERSION, &message).unwrap();
        self.0.write_all(&framer.drain().collect::<Vec<_>>().concat()).await.unwrap();
    }

    async fn hear<T: Wire>(&mut self) -> Option<T> {
        loop {
            if let Front::Message(message) = frame::take(&mut self.1, frame::MAX_FRAME_BYTES).unwrap() {
                return Some(T::from_bytes_at(message, CLIENT_VERSION).unwrap());
            }
            self.0.read_buf(&mut self.1).await.ok().filter(|read| *read > 0)?;
        }
    }

    async fn next_append(&mut self) -> Option<Append> {
        loop {
            if let Request::Append(append) = self.hear().await? {
                return Some(append);
            }
        }
    }

    async fn acknowledge(&mut self, append: Append) -> Stamp {
        let stamp = Stamp::new(Epoch(1), 1 + (append.id.serial << 16), Lane(0), Origin(0));
        self.say(Response::Receipt {
            timing: None,
            parts: Vec::new(),
            signature: None,
            lag_ms: 0,
            lane: append.lane,
            id: append.id,
            receipt: Receipt::Stamped(stamp),
            position: Default::default(),
        })
        .await;
        stamp
    }
}

async fn listen() -> (TcpListener, ClientOptions) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let nodes = vec![NodeInfo { id: NodeId(1), name: "east-1".into(), address, ..NodeInfo::default() }];
    let regions = vec![Region { name: "east".into(), nodes }];
    let cluster = Cluster {
        id: ClusterId(1),
        shards: 4,
        lanes: 1,
        stagger: 0,
        max_entry_bytes: 1 << 20,
        authority: None,
        kafka: Default::default(),
        regions,
    };
    (listener, ClientOptions::new(cluster).token("secret"))
}

/// BUG-3588.
#[tokio::test]
async fn a_connection_that_is_cut_one_way_is_given_up_though_news_still_comes() {
    let (listener, options) = listen().await;
    let (_client, mut peer) = tokio::join!(Client::connect(options), Peer::welcome(&listener));
    let mut framer = Framer::default();
    framer.push_at(CLIENT_VERSION, &Response::Unheard).unwrap();
    let news = framer.drain().collect::<Vec<_>>().concat();
    for _ in 0..300 {
        if peer.0.write_all(&news).await.is_err() {
            return;
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    panic!("the client kept the connection");
}

#[tokio::test]
async fn a_rejection_is_a_clear_error() {
    let (listener, options) = listen().await;
    let reject = Peer::accept(&listener, Greeting::Rejected(Rejection::Unauthenticated));
    let (client, _peer) = tokio::join!(Client::connect(options), reject);
    assert!(matches!(client, Err(ConnectError::Rejected { rejection: Rejection::Unauthenticated, .. })));
}

#[tokio::test]
async fn a_revoked_token_fails_everything_and_leaves_what_was_sent_unknown() {
    let (listener, options) = listen().await;
    let (client, mut peer) = tokio::join!(Client::connect(options), Peer::welcome(&listener));
    let session = client.unwrap().session();
    let mut reader = session.read([0], Start::Oldest, Until::Forever).await.unwrap();
    let sent = session.submit(0, "sent").await;
    peer.next_append().await;
    drop(peer);
    let _peer = Peer::accept(&listener, Greeting::Rejected(Rejection::Unauthenticated)).await;
    assert_eq!(sent.await, Err(sennit::AppendError::Unknown(sennit::Unknown::ShutOut)));
    assert_eq!(session.append(0, "unsent").await, Err(Refusal::Forbidden.into()));
    assert_eq!(reader.next().await, Some(Err(ReadError::ShutOut)));
}

#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn a_closed_or_silent_connection_is_made_again_and_the_append_repeated() {
    let (listener, options) = listen().await;
    let (client, mut closing) = tokio::join!(Client::connect(options), Peer::welcome(&listener));
    let session = client.unwrap().session();
    let pending = session.submit(3, vec![7; 1 << 20]).await;
    let append = closing.next_append().await;
    drop(closing);
    let _silent = Peer::welcome(&listener).await;
    let mut third = Peer::welcome(&listener).await;
    assert_eq!(third.next_append().await, append);
    assert_eq!(Ok(third.acknowledge(append.unwrap()).await), pending.await);
}

#[tokio::test(flavor = "multi_thread")]
async fn submitters_wait_for_room_and_a_dropped_client_finishes_before_it_closes() {
    let (listener, options) = listen().await;
    let node = tokio::spawn(async move {
        let mut peer = Peer::welcome(&listener).await;
        while let Some(append) = peer.next_append().await {
            peer.acknowledge(append).await;
        }
    });
    let client = Client::connect(options.tune(|tuning| tuning.lane_bytes = 1000)).await.unwrap();
    let submitters = [(); 8].map(|()| client.session()).map(|session| {
        tokio::spawn(async move {
            let mut pendings = Vec::new();
            for _ in 0..500 {
                pendings.push(session.submit(0, [0; 100]).await);
            }
            drop(session);
            assert!(futures::future::try_join_all(pendings).await.unwrap().is_sorted());
        })
    });
    drop(client);
    futures::future::try_join_all(submitters).await.unwrap();
    node.await.unwrap();
}

#[tokio::test]
async fn a_region_that_is_down_is_reported() {
    let (_, options) = listen().await;
    let status = Status::gather(&[Client::start(options).unwrap()]).await;
    assert_eq!((status.healthy, status.problems[0].as_str()), (false, "east-1 is down"));
}

/// BUG-3970. The second routes are those of a node that has yet to restart with the new cluster file.
#[tokio::test]
async fn a_running_client_names_a_region_that_was_added_later() {
    let (listener, options) = listen().await;
    let (client, mut peer) = tokio::join!(Client::connect(options), Peer::welcome(&listener));
    let client = client.unwrap();
    for (version, names) in [(2, &["east", "south"][..]), (3, &["east"])] {
        let lanes = vec![Route { generation: Generation(1), replicas: vec![NodeId(1)] }; 2];
        let regions = names.iter().map(|name| name.to_string()).collect();
        let routes = Routes { version: (1, version), lanes, regions, ..Routes::default() };
        peer.say(Response::Routes(Box::new(routes))).await;
        // The receipt comes after the routes.
        let pending = client.session().submit(0, "entry").await;
        let append = peer.next_append().await.unwrap();
        peer.acknowledge(append).await;
        pending.await.unwrap();
        assert_eq!([0, 1].map(|origin| client.region_name(Origin(origin))), ["east", "south"]);
    }
}
