//! BUG-1605: a request means the same however its header fields are split into lines.

use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

use crate::fixture::{Fixture, patiently};
use crate::http::{Port, answer, success};

fn with_lines(request: RequestBuilder, name: &str, lines: &[&str]) -> RequestBuilder {
    lines.iter().fold(request, |request, line| request.header(name, *line))
}

async fn newest_headers(port: &Port, topic: &str) -> Value {
    success(port.get(&format!("/v1/read?topic={topic}&last=1"))).await["entries"][0]["headers"].take()
}

#[tokio::test]
async fn an_entrys_headers_are_the_same_on_one_line_as_on_several() {
    let fixture = Fixture::plain(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    for topic in ["orders", "results"] {
        success(port.request(Method::PUT, &format!("/v1/topics/{topic}?shards=1"))).await;
    }
    let append = |lines| with_lines(port.append("topic=orders", "x"), "Sennit-Header", lines);
    for lines in [&["a=1", "b=2", "c="][..], &["a=1, b=2, c="], &["a=1,b=2", "", "c="]] {
        success(append(lines)).await;
        assert_eq!(newest_headers(&port, "orders").await, json!({"a": "1", "b": "2", "c": ""}), "{lines:?}");
    }
    for lines in [&["to=ann,bob"][..], &[r#"to="ann, cc=bob""#], &["a=1", "a=2"], &["a=1, a=2"]] {
        assert_eq!(answer(append(lines)).await.0, 400, "{lines:?}");
    }
    success(port.append("topic=orders&header=to%3Dann%2C%20cc%3Dbob&header=b=%22", "x")).await;
    assert_eq!(newest_headers(&port, "orders").await, json!({"to": "ann, cc=bob", "b": "\""}));

    let post = |path: &str| port.request(Method::POST, &format!("/v1/groups/billing/members{path}"));
    let joined = success(post("?topic=orders")).await;
    let member = joined["member"].as_str().unwrap();
    let read = patiently(async {
        loop {
            let read = success(post(&format!("/{member}/read"))).await;
            if read["entries"] != json!([]) {
                break read;
            }
        }
    })
    .await;
    let commit = post(&format!("/{member}/commit?batch={}&topic=results&header=c=3,4", read["batch"]));
    success(commit.header("Sennit-Header", "a=1, b=2").body("paid")).await;
    let headers = newest_headers(&port, "results").await;
    assert_eq!([&headers["a"], &headers["b"], &headers["c"]], ["1", "2", "3,4"]);
}

#[tokio::test]
async fn a_field_that_has_one_value_is_refused_with_two() {
    let fixture = Fixture::secure(&[("east", 1)]).started();
    let port = Port::ready(&fixture, "east-1").await;
    for lines in [&["undated:a", "undated:b"][..], &["undated:a, undated:b"], &["undated:a,undated:a"]] {
        let (status, problem) =
            answer(with_lines(port.append("shards=0", "x"), "Idempotency-Key", lines)).await;
        assert!(status == 400 && problem.to_string().contains("only one Idempotency-Key"), "{problem}");
    }
    assert_eq!(answer(port.append("shards=0", "x").header("Authorization", "Bearer other")).await.0, 401);
    let page = success(port.get("/v1/read?shards=0")).await;
    assert_eq!(page["entries"], json!([]));
    let bookmarks = [page["bookmark"].as_str().unwrap(); 2];
    let follow = with_lines(port.get("/v1/follow?shards=0"), "Last-Event-ID", &bookmarks);
    assert_eq!(follow.send().await.unwrap().status(), 400);
}
