"""Rust's `append_batch` under an idempotency key says "not appended" of entries that are in the log.

A program pays three invoices with `append_batch(Some(&key), ...)`, and is restarted before it has noted that. While the region's
nodes are down, it repeats the call under the stored key, as the method's documentation says. It gets "entry 1: not appended: lane N
could not be reached in time, so it was never sent", with `AppendError::Refused` ("It is not in the log, and it never will be"),
`is_definite()` true and no stamps. All three are in the log. A program that believes this and pays under a new key pays twice.
`append_keyed` in the same outage says "unknown". With `elsewhere` no node fails, and the repeat is made in another region.
With `control` the repeat meets no trouble, and gets the first stamps. It builds a small program, so it needs cargo and $SENNIT_SOURCE.

Promise: 37, "An append with a key is never told 'not appended'", and 34; reference/errors.md and the crate's front page say the same.
Cause: `append_batch` puts each attempt's own `AppendError` into `BatchError::cause` (crates/client/src/recipes/batch.rs:153 and
error.rs:85), and never passes it through `KeyedError::of_attempt`. Only HTTP's gateway does that (crates/http/src/problem.rs:139).
"""
import subprocess
import sys

from dev_rig import DevCluster
from rust_program import build
from script import CONTROL, judge, say

ELSEWHERE = "elsewhere" in sys.argv[1:]
PROGRAM = """
use sennit::{AppendKey, Client, ClientOptions};

#[tokio::main]
async fn main() {
    let words: Vec<String> = std::env::args().collect();
    let options = ClientOptions::from_file(&words[1]).unwrap().region(&words[2]);
    let client = Client::connect(options.timeout(std::time::Duration::from_secs(5))).await.unwrap();
    let key = AppendKey::from_text(&words[3]).unwrap();
    println!("connected");
    std::io::stdin().read_line(&mut String::new()).unwrap();
    match client.session().append_batch(Some(&key), [3], &["pay 1", "pay 2", "pay 3"]).await {
        Ok(stamps) => println!("appended: {stamps:?}"),
        Err(error) => println!("definite={}: {error}; stamps {:?}", error.cause.is_definite(), error.stamps),
    }
}
"""


def case():
    program = build("keyed-batch", PROGRAM)
    with DevCluster(regions="east,far" if ELSEWHERE else "east", lanes=3) as cluster:
        key = cluster.connect().new_key()

        def pay(region, meanwhile=lambda: None):
            worker = subprocess.Popen([program, cluster.file, region, key], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            assert worker.stdout.readline() == "connected\n"
            meanwhile()
            answer = worker.communicate("\n", timeout=60)[0].strip()
            say(answer)
            return answer

        def on_all_nodes(fault):
            for node in [] if CONTROL or ELSEWHERE else cluster.nodes:
                cluster.fault(fault, node)

        assert pay("east").startswith("appended")
        repeat = pay("far" if ELSEWHERE and not CONTROL else "east", lambda: on_all_nodes("kill"))
        on_all_nodes("restart")
        held = [entry.data for entry in cluster.healthy().connect().session().read(3)]
        say("the log has", held)
        assert held == [b"pay 1", b"pay 2", b"pay 3"]
        return repeat.startswith("definite=true")


judge(case, seconds=900)
