//! The HTTP port, over TLS, as curl would use it.

use std::fs;
use std::time::{Duration, Instant};

use reqwest::{Certificate, Method, RequestBuilder, Response};
use sennit_wire::{ClusterId, Context, Epoch, Lane, Origin, Stamp};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fixture::{Fixture, eventually, patiently};

/// One node's port, and a token for it.
pub struct Port {
    client: reqwest::Client,
    url: String,
    token: String,
}

impl Port {
    pub fn of(fixture: &Fixture, name: &str, token: &str) -> Self {
        let authority = Certificate::from_pem(&fs::read(fixture.path("authority.pem")).unwrap()).unwrap();
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but needs only a C compiler")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([authority]).build().unwrap();
        let scheme = if fixture.cluster.authority.is_some() { "https" } else { "http" };
        Self {
            client,
            url: format!("{scheme}://{}", fixture.node(name).http.as_ref().unwrap()),
            token: token.into(),
        }
    }

    pub async fn ready(fixture: &Fixture, name: &str) -> Self {
        let port = Self::of(fixture, name, &fixture.admin);
        eventually(async || answer(port.get("/readyz")).await.0 == 200).await;
        port
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.url)).bearer_auth(&self.token)
    }

    pub fn get(&self, path: &str) -> RequestBuilder {
        self.request(Method::GET, path)
    }

    pub fn append(&self, query: &str, data: impl Into<Vec<u8>>) -> RequestBuilder {
        self.request(Method::POST, &format!("/v1/append?{query}")).body(data.into())
    }
}

pub async fn answer(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap_or_default())
}

pub async fn success(request: RequestBuilder) -> Value {
    let (status, body) = answer(request).await;
    assert_eq!(status, 200, "{body}");
    body
}

pub fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

struct Events(Response, String);

impl Events {
    async fn of(request: RequestBuilder) -> Self {
        Self(request.send().await.unwrap().error_for_status().unwrap(), String::new())
    }

    /// The next event's id and data.
    async fn next(&mut self) -> Option<(String, Value)> {
        loop {
            while let Some(end) = self.1.find("\n\n") {
                let event: String = self.1.drain(..end + 2).collect();
                let field = |name| event.lines().find_map(|line| line.strip_prefix(name));
                if let Some(data) = field("data: ") {
                    return Some((field("id: ").unwrap_or_default().into(), data.parse().unwrap()));
                }
            }
            self.1 += str::from_utf8(&patiently(self.0.chunk()).await.unwrap()?).unwrap();
        }
    }
}

#[tokio::test]
async fn appends_come_back_in_pages() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    let first = success(port.append("shards=3", "plain")).await;
    success(port.append("shards=4,3", "atomic")).await;
    success(port.append("shards=3", [0xff, 0])).await;

    let page = success(port.get("/v1/read?shards=3-4&limit=2")).await;
    assert_eq!(
        page["entries"][0],
        json!({"origin": "east", "stamp": first["stamp"], "shards": [3], "time": text(&page["entries"][0]["time"]), "data": "plain"})
    );
    assert_eq!((&page["entries"][1]["shards"], &page["at_end"]), (&json!([3, 4]), &json!(false)));
    let page = success(port.get(&format!("/v1/read?shards=3,4&bookmark={}", text(&page["bookmark"])))).await;
    assert_eq!(page["entries"].as_array().unwrap().len(), 1);
    assert_eq!((&page["entries"][0]["data_base64"], &page["at_end"]), (&json!("/wA="), &json!(true)));
}

#[tokio::test]
async fn a_key_appends_once_through_any_node() {
    let fixture = Fixture::secure(&[("east", 3)]).started();
    let (one, other) = (Port::ready(&fixture, "east-1").await, Port::ready(&fixture, "east-2").await);
    let minted = success(one.request(Method::POST, "/v1/keys")).await;
    for key in [text(&minted["key"]), "undated:order-17"] {
        let first = success(one.append("shards=0,1", key).header("Idempotency-Key", key)).await;
        let again = success(other.append("shards=0,1", key).header("Idempotency-Key", key)).await;
        assert_eq!(first["stamp"], again["stamp"]);
    }
    assert_eq!(success(one.get("/v1/read?shards=all")).await["entries"].as_array().unwrap().len(), 2);
}

/// BUG-348.
#[tokio::test]
async fn a_retry_that_would_duplicate_fails_unless_its_key_is_called_undated() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let replacement = fixture.add_token("replacement", "all", "none");
    let fixture = fixture.started();
    let port = Port::ready(&fixture, "east-1").await;
    let other = Port::of(&fixture, "east-1", &replacement);
    let minted = success(port.request(Method::POST, "/v1/keys")).await;
    let key = text(&minted["key"]);
    success(port.append("shards=0", "paid").header("Idempotency-Key", key)).await;
    for (port, key, advice) in [(&other, key, "same token"), (&port, "order-17", "/v1/keys")] {
        let (status, problem) = answer(port.append("shards=0", "paid").header("Idempotency-Key", key)).await;
        assert_eq!((status, problem["outcome"].as_str()), (400, Some("unknown")), "{problem}");
        assert!(text(&problem["message"]).contains(advice), "{problem}");
    }
    assert_eq!(success(port.get("/v1/read?shards=0")).await["entries"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn a_key_is_refused_to_other_shards_and_to_other_data() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    let keyed = |shards: &str, data| {
        port.append(&format!("shards={shards}"), data).header("Idempotency-Key", "undated:k")
    };
    let first = success(keyed("3", "pay 20")).await;
    for (shards, data) in
        [("3", "pay 21"), ("0", "pay 20"), ("1", "pay 20"), ("2", "pay 20"), ("3,4", "pay 20")]
    {
        let (status, problem) = answer(keyed(shards, data)).await;
        assert_eq!(
            (status, text(&problem["error"]), text(&problem["outcome"])),
            (422, "key_reused", "conflict")
        );
        assert!(text(&problem["message"]).contains(text(&first["stamp"])));
    }
    assert_eq!(success(keyed("3", "pay 20")).await["stamp"], first["stamp"]);
    assert_eq!(success(port.get("/v1/read?shards=all")).await["entries"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn a_minted_key_that_has_expired_is_too_old() {
    let fixture = Fixture::plain(&[("east", 1)]);
    fixture.configure("east-1", |config| config.tuning.key_window = Duration::from_secs(1));
    let fixture = fixture.started();
    let port = Port::ready(&fixture, "east-1").await;
    let key = text(&success(port.request(Method::POST, "/v1/keys")).await["key"]).to_owned();
    let keyed = || port.append("shards=0", "once").header("Idempotency-Key", &key);
    let (began, first) = (Instant::now(), success(keyed()).await);
    let (status, problem) = loop {
        match answer(keyed()).await {
            (200, again) => assert_eq!(again["stamp"], first["stamp"]),
            failure => break failure,
        }
        assert!(began.elapsed() < Duration::from_secs(60), "the key never expired");
        tokio::time::sleep(Duration::from_millis(50)).await;
    };
    assert!(began.elapsed() >= Duration::from_secs(1));
    assert_eq!((status, text(&problem["error"]), text(&problem["outcome"])), (410, "too_old", "unknown"));
}

#[tokio::test]
async fn a_token_with_too_many_keys_is_pushed_back_and_leaves_room_for_another() {
    let fixture = Fixture::secure(&[("east", 1)]);
    fixture.configure("east-1", |config| config.tuning.max_keys = 100);
    let token = fixture.add_token("flooder", "0", "none");
    let fixture = fixture.started();
    let (port, flooder) = (Port::ready(&fixture, "east-1").await, Port::of(&fixture, "east-1", &token));
    let keyed = |port: &Port, number| {
        port.append("shards=0", "x").header("Idempotency-Key", format!("undated:k{number}"))
    };
    let first = success(keyed(&flooder, 0)).await;
    for number in 1..300 {
        let (status, problem) = answer(keyed(&flooder, number)).await;
        if status != 200 || number == 299 {
            let said = (status, text(&problem["error"]), text(&problem["outcome"]));
            assert_eq!(said, (429, "too_many_keys", "unknown"));
        }
    }
    assert_eq!(success(keyed(&flooder, 0)).await["stamp"], first["stamp"]);
    for number in 0..3 {
        success(keyed(&port, number)).await;
    }
}

#[tokio::test]
async fn no_failure_of_a_keyed_request_is_called_refused() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let reader = fixture.add_token("reader", "none", "0");
    let fixture = fixture.started();
    let port = Port::ready(&fixture, "east-1").await;
    let requests = [
        (400, port.append("shards=0&context=damaged", "x")),
        (400, port.append("shards=99999", "x")),
        (401, Port::of(&fixture, "east-1", "revoked").append("shards=0", "x")),
        (403, Port::of(&fixture, "east-1", &reader).append("shards=0", "x")),
    ];
    for (expected, request) in requests {
        let (status, problem) = answer(request.header("Idempotency-Key", "undated:k")).await;
        assert_eq!((status, text(&problem["outcome"])), (expected, "unknown"));
    }
}

#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn an_append_that_cannot_commit_is_never_called_refused_if_it_has_a_key() {
    let mut fixture = Fixture::plain(&[("east", 3)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    success(port.append("shards=0", "before")).await;
    drop((fixture.take("east-2"), fixture.take("east-3")));
    let (status, problem) =
        answer(port.append("shards=0", "alone").header("Idempotency-Key", "undated:alone")).await;
    assert_eq!((status, text(&problem["outcome"])), (504, "unknown"));
}

#[tokio::test]
async fn a_context_makes_another_region_wait_for_what_it_has_seen() {
    let fixture = Fixture::secure(&[("east", 1), ("far", 1)]);
    let token = fixture.add_token("appender", "1-2", "none");
    let fixture = fixture.started();
    let (east, far) = (Port::ready(&fixture, "east-1").await, Port::ready(&fixture, "far-1").await);
    let (appender, mut last) =
        (Port::of(&fixture, "far-1", &token), success(east.append("shards=0", "cause")).await);
    for shard in [1, 2] {
        last =
            success(appender.append(&format!("shards={shard}&context={}", text(&last["context"])), "effect"))
                .await;
    }
    let page = success(far.get("/v1/read?shards=0,1")).await;
    assert_eq!([text(&page["entries"][0]["data"]), text(&page["entries"][1]["data"])], ["cause", "effect"]);
}

#[tokio::test]
async fn a_follower_resumes_from_its_last_event_and_ends_when_its_token_is_revoked() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let token = fixture.add_token("follower", "none", "0");
    let fixture = fixture.started();
    let (port, follower) = (Port::ready(&fixture, "east-1").await, Port::of(&fixture, "east-1", &token));
    let follow = || follower.get("/v1/follow?shards=0&start=end");
    success(port.append("shards=0", "too early")).await;
    let (mut place, _) = Events::of(follow()).await.next().await.unwrap();
    for data in ["one", "two\n\nlines"] {
        success(port.append("shards=0", data)).await;
        let mut events = Events::of(follow().header("Last-Event-ID", &place)).await;
        events.next().await.unwrap();
        let (id, entry) = events.next().await.unwrap();
        assert_eq!(entry["data"], data);
        place = id;
    }
    let mut events = Events::of(follow()).await;
    events.next().await.unwrap();
    fixture.revoke("follower");
    assert_eq!(events.next().await.unwrap().1["error"], "unauthenticated");
    assert!(events.next().await.is_none());
}

#[tokio::test]
async fn bad_requests_get_clear_errors_and_append_nothing() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let token = fixture.add_token("clerk", "0", "0");
    let fixture = fixture.started();
    let port = Port::ready(&fixture, "east-1").await;
    let (clerk, stranger) = (Port::of(&fixture, "east-1", &token), Port::of(&fixture, "east-1", "t1.guess"));
    let bookmark = success(port.get("/v1/read?shards=1")).await["bookmark"].clone();
    let foreign = Context {
        signed: Default::default(),
        cluster: ClusterId(7),
        seen: Default::default(),
        anchors: Default::default(),
    };
    let mut future = Context { cluster: fixture.cluster.id, ..foreign.clone() };
    future.seen[Origin(0)] = Stamp::new(Epoch(1 << 40), 1, Lane(0), Origin(0));

    for (request, status, error) in [
        (port.append("", "x"), 400, "bad_request"),
        (port.append("shards=", "x"), 400, "bad_request"),
        (port.append("shards=none", "x"), 400, "bad_request"),
        (port.append("shards=1,1", "x"), 400, "bad_request"),
        (port.append("shards=1&contxt=c", "x"), 400, "bad_request"),
        (port.append("shards=0-4000000000", "x"), 400, "unknown_shard"),
        (port.append("shards=1&context=c1.AAAA", "x"), 400, "bad_request"),
        (port.append(&format!("shards=1&context={foreign}"), "x"), 400, "bad_context"),
        (port.append(&format!("shards=1&context={future}"), "x"), 400, "bad_context"),
        (port.append("shards=1", "x").header("Idempotency-Key", "k1-damaged"), 400, "bad_request"),
        (port.append("shards=1", vec![0; (1 << 20) + 1]), 413, "too_large"),
        (clerk.append("shards=0,1", "x"), 403, "forbidden"),
        (clerk.get("/v1/follow?shards=1"), 403, "forbidden"),
        (stranger.append("shards=0", "x"), 401, "unauthenticated"),
        (stranger.get("/v1/read?shards=0"), 401, "unauthenticated"),
        (stranger.get("/metrics"), 401, "unauthenticated"),
        (port.get("/v1/read?shards=0&limit=0"), 400, "bad_request"),
        (port.get("/v1/read?shards=0&bookmark=junk"), 400, "bad_request"),
        (port.get(&format!("/v1/read?shards=0&bookmark={}", text(&bookmark))), 400, "bad_bookmark"),
        (port.get("/v1/append?shards=0"), 405, "wrong_method"),
        (port.get("/v2"), 404, "no_such_path"),
    ] {
        let asked = format!("{request:?}");
        let (got, problem) = answer(request).await;
        assert_eq!((got, text(&problem["error"])), (status, error), "{asked}: {problem}");
    }
    assert_eq!(success(port.get("/v1/read?shards=all")).await["entries"], json!([]));
}

#[tokio::test]
async fn a_node_is_alive_at_once_and_ready_when_its_region_is() {
    let mut fixture = Fixture::secure(&[("east", 2)]);
    fixture.start("east-1");
    let stranger = Port::of(&fixture, "east-1", "");
    assert_eq!(
        (answer(stranger.get("/healthz")).await.0, answer(stranger.get("/readyz")).await.0),
        (200, 503)
    );
    fixture.start("east-2");
    Port::ready(&fixture, "east-1").await;
}

#[tokio::test]
async fn a_stranger_gets_one_answer_to_a_connection() {
    let fixture = Fixture::secure(&[("east", 1)]).started();
    for (token, is_closed) in [("", true), ("t1.guess", true), (&fixture.admin, false)] {
        let response = Port::of(&fixture, "east-1", token).get("/openapi.json").send().await.unwrap();
        assert_eq!(response.headers().get("connection").is_some_and(|value| value == "close"), is_closed);
    }
}

#[tokio::test]
async fn tokens_that_use_the_same_key_learn_nothing_of_each_other() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let tokens = ["ours", "theirs"].map(|name| fixture.add_token(name, "all", "none"));
    let fixture = fixture.started();
    let admin = Port::ready(&fixture, "east-1").await;
    let ports = tokens.map(|token| Port::of(&fixture, "east-1", &token));
    let stamp = async |port: &Port| {
        let append = port.append("shards=1", "paid").header("idempotency-key", "undated:order-17");
        success(append).await["stamp"].clone()
    };
    let (ours, theirs) = (stamp(&ports[0]).await, stamp(&ports[1]).await);
    assert_ne!(ours, theirs);
    assert_eq!((stamp(&ports[0]).await, stamp(&ports[1]).await), (ours, theirs));
    assert_eq!(success(admin.get("/v1/read?shards=1")).await["entries"].as_array().unwrap().len(), 2);
}

/// BUG-348. Version 0.3 made such keys, and nothing could tell a retry with another token from a first attempt.
#[tokio::test]
async fn a_key_that_names_no_token_appends_nothing() {
    let fixture = Fixture::secure(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    let minted = success(port.request(Method::POST, "/v1/keys")).await;
    let ["k1", _, origin, since, hash] = Vec::from_iter(text(&minted["key"]).split('-'))[..] else {
        panic!("{minted}")
    };
    let key = format!("k1-{hash}-{origin}-{since}");
    let (_, problem) = answer(port.append("shards=1", "paid").header("idempotency-key", key)).await;
    assert!(problem.to_string().contains("does not say which token"), "{problem}");
    assert_eq!(problem["outcome"], "unknown");
    assert_eq!(success(port.get("/v1/read?shards=1")).await["entries"], json!([]));
}

#[tokio::test]
async fn a_read_by_key_takes_only_that_keys_shard() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    success(port.request(Method::PUT, "/v1/topics/orders?shards=64")).await;
    for key in ["alice", "account-17"] {
        success(port.append(&format!("topic=orders&key={key}"), key)).await;
    }
    let page = success(port.get("/v1/read?topic=orders&key=alice")).await;
    assert_eq!(
        Vec::from_iter(page["entries"].as_array().unwrap().iter().map(|it| text(&it["key"]))),
        ["alice"]
    );
    assert_eq!(answer(port.get("/v1/read?shards=1&key=alice")).await.0, 400);
}

#[tokio::test]
async fn a_member_reads_commits_once_and_is_replaced_when_its_caller_goes_quiet() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let worker = fixture.add_token("worker", "3,_group.billing", "orders,_group.billing");
    let stranger = fixture.add_token("stranger", "3", "orders");
    let fixture = fixture.started();
    let admin = Port::ready(&fixture, "east-1").await;
    let [port, stranger] = [worker, stranger].map(|token| Port::of(&fixture, "east-1", &token));
    success(admin.request(Method::PUT, "/v1/topics/orders?shards=1")).await;
    for order in ["a", "b"] {
        success(admin.append("topic=orders", order)).await;
    }
    let join = |port: &Port, more: &str| {
        port.request(Method::POST, &format!("/v1/groups/billing/members?topic=orders{more}"))
    };
    let post = |port: &Port, member: &Value, action: &str| {
        port.request(
            Method::POST,
            &format!("/v1/groups/billing/members/{}/{action}", text(&member["member"])),
        )
    };
    let next = async |member: &Value| loop {
        let page = success(post(&port, member, "read?limit=1")).await;
        if let Some(data) = page["entries"][0]["data"].as_str() {
            return (data.to_owned(), format!("commit?shards=3&batch={}", page["batch"]));
        }
    };
    let error = async |request| answer(request).await.1["error"].clone();
    assert_eq!(error(join(&stranger, "")).await, "forbidden");

    let first = success(join(&port, "")).await;
    let ((lost, stale), (again, commit)) = (next(&first).await, next(&first).await);
    assert_eq!((&*lost, &*again), ("a", "a"));
    assert_eq!(error(post(&port, &first, &stale).body("stale")).await, "stale_batch");
    assert_eq!(error(post(&stranger, &first, &commit).body("stolen")).await, "unknown_member");
    let committed = success(post(&port, &first, &commit).body("A")).await;
    assert_eq!(success(post(&port, &first, &commit).body("A")).await, committed);
    assert_eq!(error(post(&port, &first, &commit).body("another")).await, "already_committed");
    assert_eq!(success(port.get("/v1/groups/billing")).await["lag_entries"], 1);
    let scrape = async |port: &Port| port.get("/metrics").send().await.unwrap().text().await.unwrap();
    let (lag, unreadable) = (
        r#"sennit_group_lag_entries{region="east",group="billing"} 1"#,
        r#"sennit_group_readable{region="east",group="billing"} 0"#,
    );
    eventually(async || scrape(&port).await.contains(lag)).await;
    eventually(async || scrape(&stranger).await.contains(unreadable)).await;
    assert!(!scrape(&stranger).await.contains("sennit_group_lag_entries{"));

    let ((_, late), second) = (next(&first).await, success(join(&port, "")).await);
    let (data, commit) = patiently(next(&second)).await;
    assert_eq!(
        (&*data, error(post(&port, &first, &late).body("late")).await),
        ("b", json!("unknown_member"))
    );
    let leave = format!("/v1/groups/billing/members/{}", text(&first["member"]));
    assert_eq!(error(port.request(Method::DELETE, &leave)).await, "unknown_member");
    success(post(&port, &second, &commit).body("B")).await;
    let results = success(admin.get("/v1/read?shards=3")).await;
    assert_eq!(
        Vec::from_iter(results["entries"].as_array().unwrap().iter().map(|it| text(&it["data"]))),
        ["A", "B"]
    );
}

#[tokio::test]
async fn contexts_carry_causality_into_and_out_of_a_member() {
    let fixture = Fixture::plain(&[("east", 1), ("far", 1)]).started();
    let (east, far) = (Port::ready(&fixture, "east-1").await, Port::ready(&fixture, "far-1").await);
    let post = |port: &Port, path: &str| port.request(Method::POST, &format!("/v1/groups/billing/{path}"));
    let seen = |answer: &Value| text(&answer["context"]).parse::<sennit::Context>().unwrap().seen;
    let stamp = |answer: &Value| text(&answer["stamp"]).parse::<sennit::Stamp>().unwrap();
    let next = async |port: &Port, member: &str| loop {
        let page = success(post(port, &format!("members/{member}/read?limit=1"))).await;
        if page["entries"][0].is_object() {
            return page;
        }
    };
    success(east.request(Method::PUT, "/v1/topics/orders?shards=1")).await;
    let joined = success(post(&east, "members?topic=orders")).await;
    let (member, order) = (text(&joined["member"]), success(east.append("topic=orders", "a")).await);
    success(east.append("topic=orders", "b")).await;
    let page = patiently(next(&east, member)).await;
    assert!(seen(&page)[stamp(&order).origin()] >= stamp(&order));

    let price = success(far.append("shards=3", "a price")).await;
    let commit = format!("commit?shards=4&batch={}&context={}", page["batch"], text(&price["context"]));
    let result = success(post(&east, &format!("members/{member}/{commit}")).body("A")).await;
    for cause in [stamp(&price), stamp(&result)] {
        assert!(seen(&result)[cause.origin()] >= cause);
    }

    let moved =
        success(post(&far, &format!("members?topic=orders&context={}", text(&result["context"])))).await;
    assert_eq!(patiently(next(&far, text(&moved["member"]))).await["entries"][0]["data"], "b");
}

#[tokio::test]
async fn the_console_reads_only_the_end_of_the_log_after_a_trim() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let (port, session) = (Port::ready(&fixture, "east-1").await, fixture.client("east", "").await.session());
    futures::future::try_join_all((0..500).map(|_| session.append(0, "old"))).await.unwrap();
    session.append(1, "trimmed").await.unwrap();
    let trim = format!(
        "/v1/trim?shards=1&before={}",
        text(&success(port.get("/v1/read?shards=1")).await["bookmark"])
    );
    success(port.request(Method::POST, &trim)).await;
    session.append(0, "new").await.unwrap();
    let mut timeline = Value::Null;
    eventually(async || {
        timeline = success(port.get("/console/timeline")).await;
        timeline["unread"] == json!({})
    })
    .await;
    assert_eq!(
        Vec::from_iter(timeline["entries"].as_array().unwrap().iter().map(|it| text(&it["preview"]))),
        ["new"]
    );
}

#[tokio::test]
async fn a_snapshot_is_streamed_both_ways_and_one_that_is_cut_short_is_not_saved() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    let early = success(port.get("/v1/read?shards=0")).await;
    success(port.append("shards=0", "entry")).await;
    let late = success(port.get("/v1/read?shards=0")).await;
    let path = |page: &Value| format!("/v1/snapshots/books?bookmark={}", text(&page["bookmark"]));

    let mut socket = tokio::net::TcpStream::connect(port.url.trim_start_matches("http://")).await.unwrap();
    let head = format!("PUT {} HTTP/1.1\r\nHost: east-1\r\nContent-Length: 9000000\r\n\r\n", path(&late));
    socket.write_all(&[head.as_bytes(), &[0; 1 << 20]].concat()).await.unwrap();
    socket.shutdown().await.unwrap();
    socket.read_to_end(&mut Vec::new()).await.ok();
    let (status, problem) = answer(port.get("/v1/snapshots/books")).await;
    assert_eq!((status, text(&problem["error"])), (404, "unknown_snapshot"));

    let data: Vec<u8> = (0..3 << 20).map(|number| (number % 251) as u8).collect();
    let saved = success(port.request(Method::PUT, &path(&late)).body(data.clone())).await;
    let (status, problem) = answer(port.request(Method::PUT, &path(&early))).await;
    assert_eq!((status, text(&problem["error"])), (409, "behind"));
    assert_eq!(answer(port.request(Method::POST, "/v1/snapshots/books/trim")).await.0, 400);
    let trimmed = success(port.request(Method::POST, "/v1/snapshots/books/trim?shards=0")).await;
    assert_eq!((&trimmed["stamp"], &trimmed["bytes"]), (&saved["stamp"], &json!(data.len())));
    let loaded = port.get("/v1/snapshots/books/data").send().await.unwrap();
    assert_eq!(loaded.headers()["sennit-bookmark"], text(&late["bookmark"]));
    assert!(loaded.bytes().await.unwrap() == data);
    assert_eq!(answer(port.get("/v1/read?shards=0")).await.0, 410);
}

#[tokio::test]
async fn every_path_that_is_described_is_served() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    success(port.request(Method::PUT, "/v1/topics/orders?shards=1")).await;
    let page = success(port.get("/v1/read?shards=0")).await;
    for (path, methods) in success(port.get("/openapi.json")).await["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let target = match path.as_str() {
                "/v1/groups/{name}" if method == "delete" => {
                    let members = "/v1/groups/audit/members";
                    let joined =
                        success(port.request(Method::POST, &format!("{members}?topic=orders"))).await;
                    success(port.request(Method::DELETE, &format!("{members}/{}", text(&joined["member"]))))
                        .await;
                    "/v1/groups/audit".into()
                }
                _ if path.starts_with("/v1/groups/") => {
                    let joined =
                        success(port.request(Method::POST, "/v1/groups/billing/members?topic=orders")).await;
                    let query = match path.rsplit('/').next() {
                        Some("members") => "?topic=orders",
                        Some("commit") => "?batch=0",
                        Some("reset") => "?to=end",
                        Some("skip") => &format!(
                            "?stamp={}",
                            text(&success(port.append("topic=orders", "")).await["stamp"])
                        ),
                        _ => "",
                    };
                    path.replace("{name}", "billing").replace("{member}", text(&joined["member"])) + query
                }
                _ if path.starts_with("/v1/snapshots/") => {
                    let saved = format!("/v1/snapshots/books?bookmark={}", text(&page["bookmark"]));
                    success(port.request(Method::PUT, &saved)).await;
                    let query = if path.ends_with("/trim") { "?shards=0" } else { "" };
                    if method == "put" { saved } else { path.replace("{name}", "books") + query }
                }
                "/v1/topics/{name}" if method == "delete" => {
                    success(port.request(Method::PUT, "/v1/topics/odrers?shards=1")).await;
                    "/v1/topics/odrers".into()
                }
                "/v1/topics/{name}" => "/v1/topics/orders?shards=1".into(),
                "/v1/topics/{name}/retention" => "/v1/topics/orders/retention?retain=1h".into(),
                "/v1/topics/{name}/shards" => "/v1/topics/orders/shards?shards=24".into(),
                "/v1/trim" => format!("{path}?shards=0&before={}", text(&page["bookmark"])),
                "/v1/bookmarks/split" => format!("{path}?shards=0&bookmark={}", text(&page["bookmark"])),
                "/v1/bookmarks/join" => format!("{path}?bookmarks={}", text(&page["bookmark"])),
                "/v1/contexts/join" => format!("{path}?context={}", text(&page["context"])),
                _ => format!("{path}?shards=0"),
            };
            let request = port.request(method.to_uppercase().parse().unwrap(), &target);
            assert_eq!(request.send().await.unwrap().status(), 200, "{method} {path}");
        }
    }
}

#[tokio::test]
async fn metrics_count_appends_and_include_all_that_the_alerts_and_the_dashboard_use() {
    let fixture = Fixture::secure(&[("east", 1), ("far", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    success(port.append("shards=0", "counted")).await;
    let scrape = async || port.get("/metrics").send().await.unwrap().text().await.unwrap();
    eventually(async || scrape().await.contains("sennit_entries_total{region=\"east\"} 1")).await;
    let page = scrape().await;
    assert!(page.contains("sennit_append_seconds_count{region=\"east\"} 1"), "{page}");
    assert!(page.contains("sennit_lag_seconds{region=\"east\",from=\"east\",to=\"far\"}"), "{page}");
    success(port.request(Method::PUT, "/v1/topics/orders?shards=1")).await;
    success(port.request(Method::POST, "/v1/groups/billing/members?topic=orders")).await;
    eventually(async || scrape().await.contains("sennit_group_lag_seconds{")).await;
    let page = scrape().await;
    let dashboard = include_str!("../../../../deploy/grafana.json");
    assert!(dashboard.parse::<Value>().unwrap()["panels"].is_array());
    let words = [include_str!("../../../../deploy/alerts.yml"), dashboard]
        .into_iter()
        .flat_map(|text| text.split(|letter: char| !letter.is_alphanumeric() && letter != '_'));
    for name in words.filter(|word| word.starts_with("sennit_")) {
        assert!(page.contains(&format!("\n{name}{{")), "{name} is not in\n{page}");
    }
}

/// crates/cli/tests/console tests the rest of the console, in a browser.
#[tokio::test]
async fn the_console_injects_no_faults_outside_dev() {
    let fixture = Fixture::secure(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    assert_eq!(success(port.get("/console/status")).await["may_inject_faults"], false);
    let requests = [("fault", json!({"fault": "heal"})), ("sample", json!({"region": "east", "text": "no"}))];
    for (path, body) in requests {
        let request = port.request(Method::POST, &format!("/console/dev/{path}"));
        let (status, body) = answer(request.header("Origin", &port.url).json(&body)).await;
        assert_eq!((status, text(&body["error"])), (404, "not_dev"));
    }
}

#[tokio::test]
async fn the_console_passes_on_faults_only_from_an_admin_on_its_own_page() {
    let fixture = Fixture::secure(&[("east", 1)]);
    fixture.configure("east-1", |config| config.dev_socket = Some("absent.sock".into()));
    let token = fixture.add_token("application", "all", "all");
    let fixture = fixture.started();
    let (admin, other) = (Port::ready(&fixture, "east-1").await, Port::of(&fixture, "east-1", &token));
    let heal = |port: &Port, origin: &str| {
        let request = port.request(Method::POST, "/console/dev/fault");
        request.header("Origin", origin).json(&json!({"fault": "heal"}))
    };
    let requests = [
        (heal(&other, &other.url), "forbidden"),
        (heal(&admin, "https://evil.example"), "cross_site"),
        (heal(&admin, "https://evil.example").header("Host", "evil.example"), "cross_site"),
        // The setting alone does nothing, with no `dev` behind the socket.
        (heal(&admin, &admin.url), "unavailable"),
    ];
    for (request, error) in requests {
        assert_eq!(answer(request).await.1["error"], error);
    }
}

#[tokio::test]
async fn a_guarded_append_conflicts_until_its_bookmark_has_passed_the_rival() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    let bookmark = async || text(&success(port.get("/v1/read?shards=3,4")).await["bookmark"]).to_owned();
    let old = bookmark().await;
    let rival = success(port.append("shards=4&tag=ann&tag=b%2Cb", "deposit")).await;

    for tags in ["tag=ann", "tag=cy&guard=b%2Cb"] {
        let (status, body) =
            answer(port.append(&format!("shards=3,4&{tags}&unless_changed={old}"), "no")).await;
        assert_eq!((status, text(&body["error"]), text(&body["outcome"])), (409, "conflict", "refused"));
        assert_eq!(body["conflict"], rival["stamp"]);
    }
    let keyed = |bookmark: &str| {
        port.append(&format!("shards=3,4&tag=ann&unless_changed={bookmark}"), "yes")
            .header("Idempotency-Key", "undated:pay-1")
    };
    let (status, body) = answer(keyed(&old)).await;
    assert_eq!((status, text(&body["outcome"]), &body["conflict"]), (409, "unknown", &rival["stamp"]));
    let paid = success(keyed(&bookmark().await)).await;
    assert_eq!(success(keyed(&old)).await["stamp"], paid["stamp"]);

    let many: String = (0..129).map(|number| format!("&tag={number}")).collect();
    for (query, complaint) in [
        (format!("shards=3,4{many}"), "256 tags"),
        ("shards=3&tag=".into(), "empty"),
        ("shards=3&guard=ann".into(), "needs a bookmark"),
        ("shards=3&tag=ann&unless_changed=c1.AAAA".into(), "not a bookmark"),
        ("shards=3&tags=ann".into(), "unknown field"),
        (format!("shards=3&unless_changed={old}"), "nothing to guard"),
        (format!("shards=5&tag=ann&unless_changed={old}"), "other shards"),
    ] {
        let (status, body) = answer(port.append(&query, "no")).await;
        assert!(status == 400 && text(&body["message"]).contains(complaint), "{query}: {body}");
    }
    assert_eq!(success(port.get("/v1/read?shards=3-5")).await["entries"].as_array().unwrap().len(), 2);
}

#[tokio::test]
async fn conditions_that_would_guard_less_than_they_seem_to_are_refused() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    success(port.request(Method::PUT, "/v1/topics/bank?shards=8")).await;
    let old = text(&success(port.get("/v1/read?topic=bank")).await["bookmark"]).to_owned();
    for conditions in ["tag=ann".into(), format!("guard=ann&unless_changed={old}")] {
        let (status, body) = answer(port.append(&format!("topic=bank&{conditions}"), "-100")).await;
        assert!(status == 400 && text(&body["message"]).contains("needs a key"), "{conditions}: {body}");
    }
    let withdraw = |data| port.append(&format!("topic=bank&key=ann&tag=ann&unless_changed={old}"), data);
    success(withdraw("-100")).await;
    assert_eq!(answer(withdraw("-99")).await.0, 409);

    let first: sennit::Bookmark =
        text(&success(port.get("/v1/read?shards=1")).await["bookmark"]).parse().unwrap();
    let conditions = sennit::Conditions::new().tag_on(1, "ann").tag_on(2, "bob").unless_changed(&first);
    let resolved = conditions.resolve(first.cluster, sennit_wire::Origin(0), &[1.into(), 2.into()]);
    assert_eq!(resolved, Err(sennit::BadConditions::UnreadShard(2.into())));
}

#[tokio::test]
async fn topics_are_created_listed_and_granted_by_name() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let (owner, numbered) =
        (fixture.add_token("owner", "orders", "orders"), fixture.add_token("numbered", "0", "0-7"));
    let fixture = fixture.started();
    let admin = Port::ready(&fixture, "east-1").await;
    let (owner, numbered) = (Port::of(&fixture, "east-1", &owner), Port::of(&fixture, "east-1", &numbered));
    let create = |port: &Port, path: &str| port.request(Method::PUT, &format!("/v1/topics/{path}"));
    let orders = json!({"name": "orders", "shards": 4, "settled": true, "retain": "default"});
    assert_eq!(success(create(&owner, "orders?shards=4")).await, orders);
    success(create(&admin, "ledger?shards=1")).await;
    assert_eq!(success(numbered.get("/v1/topics")).await["topics"][1], orders);
    assert_eq!(success(numbered.get("/v1/topics/orders")).await, orders);

    let first = success(owner.append("topic=orders&key=alice", "a").header("Sennit-Header", "Trace=1")).await;
    success(owner.append("topic=orders&key=alice", "b")).await;
    for (request, status, error) in [
        (create(&owner, "payroll?shards=4"), 403, "forbidden"),
        (create(&owner, "orders?shards=5"), 409, "topic_exists"),
        (create(&admin, ".7up?shards=1"), 400, "bad_request"),
        (owner.append("topic=orders,ledger", "x"), 403, "forbidden"),
        (numbered.get("/v1/read?topic=orders"), 403, "forbidden"),
        (numbered.get("/v1/read?shards=orders/0"), 403, "forbidden"),
        (admin.append("topic=order", "x"), 404, "unknown_topic"),
        (admin.append("shards=0&key=k", "x"), 400, "bad_request"),
    ] {
        let (got, problem) = answer(request).await;
        assert_eq!((got, text(&problem["error"]), &problem["retryable"]), (status, error, &json!(false)));
    }
    let page = success(owner.get(&format!("/v1/read?topic=orders&start={}", text(&first["stamp"])))).await;
    assert_eq!(
        json!([page["entries"][0]["key"], page["entries"][0]["headers"]]),
        json!(["alice", {"Trace": "1"}])
    );
    let split =
        |shards| format!("/v1/bookmarks/split?bookmark={}&shards=orders/{shards}", text(&page["bookmark"]));
    let (left, right) = (success(owner.get(&split("0-1"))).await, success(owner.get(&split("2-3"))).await);
    let join =
        format!("/v1/bookmarks/join?bookmarks={},{}", text(&left["bookmark"]), text(&right["bookmark"]));
    let resume =
        format!("/v1/read?topic=orders&bookmark={}", text(&success(owner.get(&join)).await["bookmark"]));
    assert_eq!(success(owner.get(&resume)).await["entries"], json!([]));

    let mut events = Events::of(owner.get("/v1/follow?topic=orders&last=1&caught_up=true")).await;
    for data in [Value::Null, json!("b"), Value::Null] {
        assert_eq!(events.next().await.unwrap().1["data"], data);
    }
    success(owner.append("topic=orders", "c")).await;
    assert_eq!(events.next().await.unwrap().1["data"], "c");
}

#[tokio::test]
async fn only_a_token_that_is_granted_it_may_trim_or_change_a_retention() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let grants = sennit_wire::Grants { trim: "orders".parse().unwrap(), ..Default::default() };
    let (writer, janitor) =
        (fixture.add_token("writer", "all", "all"), fixture.add_token_with("janitor", grants));
    let fixture = fixture.started();
    let admin = Port::ready(&fixture, "east-1").await;
    let (writer, janitor) = (Port::of(&fixture, "east-1", &writer), Port::of(&fixture, "east-1", &janitor));
    let put = |port: &Port, path: &str| port.request(Method::PUT, &format!("/v1/topics/{path}"));
    assert_eq!(success(put(&writer, "orders?shards=2&retain=forever")).await["retain"], "forever");
    success(writer.append("topic=orders&shards=3", "a")).await;
    let bookmark = success(writer.get("/v1/read?topic=orders&shards=3")).await["bookmark"].clone();
    let trim = |port: &Port, what: &str| {
        port.request(Method::POST, &format!("/v1/trim?{what}&before={}", text(&bookmark)))
    };
    for (request, status, error) in [
        (trim(&writer, "topic=orders"), 403, "forbidden"),
        (trim(&janitor, "topic=orders&shards=3"), 403, "forbidden"),
        (trim(&admin, "topic=order"), 404, "unknown_topic"),
        (trim(&admin, "shards=3,4"), 400, "bad_bookmark"),
        (put(&writer, "orders/retention?retain=1s"), 403, "forbidden"),
        (put(&admin, "orders/retention?retain=soon"), 400, "bad_request"),
        (put(&admin, "orders/retention?retain=18446744073709551615s+1000ms"), 400, "bad_request"),
        (put(&admin, "orders?shards=2&retain=1s"), 409, "topic_exists"),
        (put(&writer, "unclaimed?shards=2&retain=1s"), 403, "forbidden"),
        (put(&admin, "_snapshot.state/retention?retain=1s"), 400, "bad_request"),
    ] {
        let (got, problem) = answer(request).await;
        assert_eq!((got, text(&problem["error"])), (status, error));
    }
    success(writer.get("/v1/read?topic=orders&shards=3")).await;

    assert_eq!(success(trim(&janitor, "topic=orders")).await, json!({"region": "east"}));
    assert_eq!(answer(writer.get("/v1/read?topic=orders")).await.0, 410);
    assert_eq!(success(writer.get("/v1/read?shards=3")).await["entries"][0]["data"], "a");
    success(put(&janitor, "orders/retention?retain=720h")).await;
    assert_eq!(success(writer.get("/v1/topics/orders")).await["retain"], "30d");
}

#[tokio::test]
#[ignore = "long; .ci/run runs it"]
async fn a_full_catalogue_refuses_one_more_and_survives_a_restart() {
    let mut fixture = Fixture::plain(&[("east", 1)]).started();
    let client = fixture.client("east", &fixture.admin).await;
    let names: Vec<_> = (0..sennit_wire::MAX_TOPICS).map(|number| format!("t{number:0127}")).collect();
    for names in names.chunks(500) {
        futures::future::try_join_all(names.iter().map(|name| client.create_topic(name, 1024)))
            .await
            .unwrap();
    }
    drop(fixture.take("east-1"));
    fixture.start("east-1");
    let port = Port::ready(&fixture, "east-1").await;
    assert_eq!(success(port.get("/v1/topics")).await["topics"].as_array().unwrap().len(), names.len());
    let (status, problem) = answer(port.request(Method::PUT, "/v1/topics/another?shards=1")).await;
    assert_eq!((status, text(&problem["error"])), (409, "too_many_topics"));
    client.create_topic(&names[0], 1024).await.unwrap();
}

#[tokio::test]
async fn without_tokens_another_sites_page_can_neither_append_nor_read() {
    let fixture = Fixture::plain(&[("east", 1)]);
    fixture.configure("east-1", |config| config.http_hosts = vec!["log.example.com".into()]);
    let fixture = fixture.started();
    let port = Port::ready(&fixture, "east-1").await;

    for origin in ["https://evil.example", "http://localhost:3000", "null"] {
        let (status, body) = answer(port.append("shards=0", "forged").header("Origin", origin)).await;
        assert_eq!(
            (status, &body["error"], &body["outcome"]),
            (403, &json!("cross_site"), &json!("refused"))
        );
    }
    let image = port.get("/v1/read?shards=0").header("Sec-Fetch-Site", "cross-site");
    assert_eq!(answer(image).await.1["error"], "cross_site");
    // After DNS rebinding, the page and the node seem to be one site.
    for host in ["evil.example:7405", "localhost.evil.example", "127.0.0.1.evil.example", "evil.example."] {
        let append = port.append("shards=0", "forged").header("Origin", format!("http://{host}"));
        let paths =
            ["/v1/read?shards=0", "/v1/follow?shards=0", "/v1/topics", "/v1/groups", "/console/timeline"];
        for request in paths.map(|path| port.get(path)).into_iter().chain([append]) {
            assert_eq!(answer(request.header("Host", host)).await.1["error"], "cross_site", "{host}");
        }
        for path in ["/healthz", "/readyz", "/metrics"] {
            assert_eq!(answer(port.get(path).header("Host", host)).await.0, 200, "{path}");
        }
    }

    let own = [
        "localhost:7405",
        "10.0.1.1",
        "[::1]:7405",
        "east-1:7405",
        "east.svc.cluster.local",
        "Log.Example.com:80",
    ];
    for host in own {
        let append = port.append("shards=0", "real").header("Host", host);
        assert_eq!(answer(append.header("Origin", format!("http://{host}"))).await.0, 200, "{host}");
    }
    let (_, page) = answer(port.get("/v1/read?shards=0")).await;
    assert_eq!(page["entries"].as_array().unwrap().len(), own.len());
}

#[tokio::test]
async fn extreme_numbers_fail_only_their_own_request() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let numbered = fixture.add_token("numbered", "none", "0-4294967295");
    let fixture = fixture.started();
    let (admin, port) = (Port::ready(&fixture, "east-1").await, Port::of(&fixture, "east-1", &numbered));
    success(admin.request(Method::PUT, "/v1/topics/orders?shards=1")).await;
    let topics: Vec<_> = (0..257).map(|number| format!("t{number}")).collect();
    for (query, status) in [
        ("shards=0&start=18446744073709551615s+1000ms+ago", 400),
        ("shards=0&last=18446744073709551615", 400),
        (&format!("topic={}", topics.join(",")), 400),
        ("topic=orders", 403),
        ("shards=0", 200),
    ] {
        assert_eq!(answer(port.get(&format!("/v1/read?{query}"))).await.0, status, "{query}");
    }
}

#[tokio::test]
async fn no_parameter_or_key_is_changed_in_silence() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    success(port.request(Method::PUT, "/v1/topics/accounts?shards=8")).await;
    for bad in ["key=%FF%01", "tag=%c3", "tag=a&guard=%E2%82"] {
        let (status, problem) = answer(port.append(&format!("topic=accounts&{bad}"), "data")).await;
        assert_eq!((status, text(&problem["outcome"])), (400, "refused"), "{bad}");
    }
    success(port.append("topic=accounts&key=%E2%82%AC%EF%BF%BD%25FF", "data")).await;
    let entries = &success(port.get("/v1/read?topic=accounts")).await["entries"];
    assert_eq!((entries.as_array().unwrap().len(), text(&entries[0]["key"])), (1, "€\u{fffd}%FF"));

    let keyed = async |key| success(port.append("shards=3", "same").header("idempotency-key", key)).await;
    assert_eq!(keyed("undated:5").await["stamp"], keyed("\"undated:5\"").await["stamp"]);
    assert_ne!(keyed("undated:5").await["stamp"], keyed("undated:5\"").await["stamp"]);
}

#[tokio::test]
async fn a_follower_from_the_oldest_can_resume_from_its_start() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    success(port.append("shards=1", "old")).await;
    let page = success(port.get("/v1/read?shards=1")).await;
    let trim = format!("/v1/trim?shards=1&before={}", text(&page["bookmark"]));
    success(port.request(Method::POST, &trim)).await;
    success(port.append("shards=1", "new")).await;
    let follow = || port.get("/v1/follow?shards=1&start=oldest");
    let (start, _) = Events::of(follow()).await.next().await.unwrap();
    let mut resumed = Events::of(follow().header("last-event-id", start)).await;
    resumed.next().await.unwrap();
    assert_eq!(resumed.next().await.unwrap().1["data"], "new");
}

/// BUG-1904.
#[tokio::test]
async fn a_leaving_node_refuses_connections_and_ends_streams_but_answers_the_request_in_hand() {
    let mut fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    let mut events = Events::of(port.get("/v1/follow?shards=1")).await;
    events.next().await.unwrap();
    let address = fixture.node("east-1").http.clone().unwrap();
    let mut socket = tokio::net::TcpStream::connect(&address).await.unwrap();
    let head = format!("POST /v1/append?shards=0 HTTP/1.1\r\nHost: {address}\r\nExpect: 100-continue\r\n");
    socket.write_all(format!("{head}Content-Length: 1\r\n\r\n").as_bytes()).await.unwrap();
    patiently(socket.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()])).await.unwrap();

    let mut node = fixture.take("east-1");
    let finish = async {
        eventually(async || tokio::net::TcpStream::connect(&address).await.is_err()).await;
        socket.write_all(b"x").await.unwrap();
        let mut answer = String::new();
        patiently(socket.read_to_string(&mut answer)).await.unwrap();
        assert!(answer.starts_with("HTTP/1.1 200") && answer.contains("connection: close"), "{answer}");
        assert_eq!(events.next().await, None);
    };
    tokio::join!(finish, async move { node.serve_until(async {}).await.unwrap() });
}

/// BUG-1904.
#[tokio::test]
async fn a_stream_tells_proxies_not_to_buffer_it() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    let response = port.get("/v1/follow?shards=1").send().await.unwrap();
    assert_eq!(response.headers()["x-accel-buffering"], "no");
}

#[tokio::test]
async fn a_group_reads_several_topics_if_its_token_may_read_them_all() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let narrow = fixture.add_token("narrow", "_group.both", "orders,_group.both");
    let fixture = fixture.started();
    let port = Port::ready(&fixture, "east-1").await;
    for topic in ["orders", "payments"] {
        success(port.request(Method::PUT, &format!("/v1/topics/{topic}?shards=2"))).await;
        success(port.append(&format!("topic={topic}"), topic)).await;
    }
    let join = |port: &Port| port.request(Method::POST, "/v1/groups/both/members?topic=payments,orders");
    assert_eq!(answer(join(&Port::of(&fixture, "east-1", &narrow))).await.1["error"], "forbidden");
    let read = format!("/v1/groups/both/members/{}/read", text(&success(join(&port)).await["member"]));
    eventually(async || success(port.request(Method::POST, &read)).await["entries"][1].is_object()).await;
    assert_eq!(success(port.get("/v1/groups/both")).await["shards"][3]["topic"], "payments");

    let steer =
        async |action: &str| success(port.request(Method::POST, &format!("/v1/groups/both/{action}"))).await;
    let stamp = success(port.append("topic=orders", "bad")).await["stamp"].clone();
    assert_eq!(steer(&format!("skip?stamp={}", text(&stamp))).await["was_pending"], true);
    let group = success(port.get("/v1/groups/both")).await;
    assert_eq!(json!([group["skipped"], group["members"][0]["host"]]), json!([[stamp], "east-1 (HTTP)"]));
    steer("reset?to=end").await;
    assert_eq!(success(port.get("/v1/groups/both")).await["lag_entries"], 0);
}

#[tokio::test]
async fn a_batch_is_appended_once_under_its_key_and_a_mistake_in_it_appends_nothing() {
    let fixture = Fixture::secure(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    success(port.request(Method::PUT, "/v1/topics/orders?shards=4")).await;
    let post = |to: &str, body: &str| {
        port.request(Method::POST, &format!("/v1/append/batch?{to}")).body(body.to_owned())
    };
    let entries = Vec::from_iter(
        (0..20).map(|it| json!({ "key": it.to_string(), "headers": { "a": "b" }, "data": "é" })),
    );
    let lines = String::from_iter(entries.iter().map(|entry| format!("{entry}\r\n")));
    for to in ["topic=orders", "topic=orders&shards=3"] {
        let key = success(port.request(Method::POST, "/v1/keys")).await["key"].clone();
        let send = async |body: &str| {
            success(post(to, body).header("idempotency-key", text(&key))).await["stamps"].clone()
        };
        assert_eq!(send(&json!(entries).to_string()).await, send(&format!("\u{feff}{lines}")).await);
    }
    let long_key = json!({ "key": "k".repeat(2000), "data": "" }).to_string();
    for (last, complaint) in [
        (r#"{"date":"x"}"#, "entry 21: unknown field"),
        (r#"{"key":"x"}"#, "entry 21: an entry needs data"),
        (r#"{"data_base64":"!"}"#, "entry 21: data_base64 is not base64"),
        (r#"{"data":"#, "entry 21: EOF"),
        (&long_key, "entry 21: "),
        (&r#"{"data":""}"#.repeat(50_000), "a batch may have 50000 entries"),
    ] {
        let (_, problem) = answer(post("topic=orders", &format!("{lines}{last}"))).await;
        assert!(
            text(&problem["message"]).starts_with(complaint) && problem["outcome"] == "refused",
            "{problem}"
        );
    }
    assert_eq!(success(post("topic=orders", "[]")).await["stamps"], json!([]));
    let page = success(port.get("/v1/read?topic=orders")).await;
    assert_eq!(
        (page["entries"].as_array().unwrap().len(), &page["entries"][39]["headers"]),
        (40, &json!({ "a": "b" }))
    );
}

#[tokio::test]
async fn deleting_a_topic_needs_the_grant_to_trim_and_grants_hold_for_the_next_of_its_name() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let user = fixture.add_token("user", "orders", "orders");
    let fixture = fixture.started();
    let (admin, user) = (Port::ready(&fixture, "east-1").await, Port::of(&fixture, "east-1", &user));
    for shards in 1..4 {
        success(user.request(Method::PUT, &format!("/v1/topics/orders?shards={shards}"))).await;
        success(user.append("topic=orders", "order")).await;
        assert_eq!(success(user.get("/v1/read?topic=orders")).await["entries"].as_array().unwrap().len(), 1);
        assert_eq!(success(user.get("/v1/topics/orders")).await["bytes"], 5);
        let scrape = async || user.get("/metrics").send().await.unwrap().text().await.unwrap();
        eventually(async || {
            scrape().await.contains(r#"sennit_topic_entries{region="east",topic="orders"} 1"#)
        })
        .await;
        assert_eq!(answer(user.request(Method::DELETE, "/v1/topics/orders")).await.1["error"], "forbidden");
        success(admin.request(Method::DELETE, "/v1/topics/orders")).await;
        assert_eq!(answer(user.append("topic=orders", "late")).await.1["error"], "unknown_topic");
    }
}

/// BUG-3043. A node asks for the body only once it has looked the name up.
#[tokio::test]
async fn a_request_that_went_by_a_names_earlier_topic_gets_no_final_answer() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    let create = || success(port.request(Method::PUT, "/v1/topics/orders?shards=1"));
    create().await;
    let mut tcp =
        tokio::net::TcpStream::connect(fixture.node("east-1").http.as_ref().unwrap()).await.unwrap();
    let head = format!(
        "POST /v1/append?topic=orders HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\nConnection: close\r\n\
         Expect: 100-continue\r\nContent-Length: 1\r\n\r\n",
        fixture.admin
    );
    tcp.write_all(head.as_bytes()).await.unwrap();
    patiently(tcp.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()])).await.unwrap();
    success(port.request(Method::DELETE, "/v1/topics/orders")).await;
    create().await;
    tcp.write_all(b"1").await.unwrap();
    let mut response = String::new();
    patiently(tcp.read_to_string(&mut response)).await.unwrap();
    assert!(response.ends_with(r#""outcome":"refused","retryable":true}"#), "{response}");
    success(port.append("topic=orders", "1")).await;
}

/// BUG-3042 and 3817. The topic is created only after the read has asked for it, as if it were on its way from another region.
#[tokio::test]
async fn a_bookmark_gets_no_final_answer_before_its_topic_has_come() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    let shards = vec![sennit_wire::TopicId::of("orders").unwrap().shard_range()];
    let part = sennit_wire::BookmarkPart { shards, ..Default::default() };
    let bookmark = sennit_wire::Bookmark::new(fixture.cluster.id, part);
    let read = |topic| answer(port.get(&format!("/v1/read?topic={topic}&bookmark={bookmark}")));
    let create = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        success(port.request(Method::PUT, "/v1/topics/orders?shards=1")).await
    };
    let join =
        port.request(Method::POST, &format!("/v1/groups/billing/members?topic=orders&start={bookmark}"));
    let (page, member, _) = tokio::join!(read("orders"), answer(join), create);
    for (status, body) in [page, member] {
        assert!(status == 200 || body["retryable"] == true, "{body}");
    }
    assert_eq!(read("others").await.0, 404);
}

/// BUG-3818.
#[tokio::test]
async fn a_grant_of_each_shard_of_a_topic_covers_its_name() {
    let fixture = Fixture::secure(&[("east", 1)]);
    let tokens = [("all", "orders/0-3", 200), ("some", "orders/0-2", 403)]
        .map(|(name, shards, status)| (fixture.add_token(name, shards, shards), status));
    let fixture = fixture.started();
    success(Port::ready(&fixture, "east-1").await.request(Method::PUT, "/v1/topics/orders?shards=4")).await;
    for (token, status) in tokens {
        let port = Port::of(&fixture, "east-1", &token);
        assert_eq!(answer(port.append("topic=orders&key=ann", "order")).await.0, status);
        assert_eq!(answer(port.get("/v1/read?topic=orders&key=ann")).await.0, status);
    }
}
