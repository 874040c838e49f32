//! What a node tells a caller who has only a URL, and what that caller tells it.

use std::time::Duration;

use sennit::{ClientOptions, ConnectError};
use sennit_wire::{Cluster, Greeting, Hello, Origin, Rejection};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

use crate::fixture::{Fixture, PATIENCE};
use crate::raw::Raw;

#[tokio::test]
async fn a_node_describes_its_cluster_only_to_a_caller_with_a_token() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let modest = fixture.add_token("modest", "none", "none");
    let fixture = fixture.started();
    for token in [None, Some("t1.nonsense".into())] {
        let mut stranger = Raw::tls(&fixture, None).await;
        let greeting = stranger.greet(&Hello::discovery(token)).await;
        assert_eq!(greeting, Some(Greeting::Rejected(Rejection::Unauthenticated)));
        assert_eq!(stranger.receive::<Greeting>().await, None);
    }
    let greeting = Raw::tls(&fixture, None).await.greet(&Hello::discovery(Some(modest))).await;
    let Some(Greeting::Described(description)) = greeting else { panic!("{greeting:?}") };
    assert_eq!(description.origin, Origin(0));
    assert_eq!(
        Cluster::parse(&description.cluster_toml),
        Ok(Cluster { authority: None, ..fixture.cluster.clone() })
    );
}

#[tokio::test]
async fn a_url_with_no_authority_never_sends_the_token() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("sennit://{}", listener.local_addr().unwrap());
    let options = ClientOptions::from_url(&url).unwrap().token("a-secret");
    let eavesdrop = async {
        let mut heard = Vec::new();
        listener.accept().await.unwrap().0.read_to_end(&mut heard).await.unwrap();
        heard
    };
    let (heard, _) = tokio::join!(eavesdrop, options.connect_timeout(Duration::from_secs(1)).discover());
    assert!(!heard.is_empty() && !String::from_utf8_lossy(&heard).contains("a-secret"));

    let fixture = Fixture::plain(&[("east", 1)]);
    fixture.configure("east-1", |config| config.tokens = Some("../tokens.toml".into()));
    let fixture = fixture.started();
    let options = ClientOptions::from_url(&format!("sennit://{}", fixture.node("east-1").address)).unwrap();
    let outcome = options.token(&fixture.admin).connect_timeout(PATIENCE).discover().await;
    assert!(matches!(outcome, Err(ConnectError::TokenNeedsTls)));
}
