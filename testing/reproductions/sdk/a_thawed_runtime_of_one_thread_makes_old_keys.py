"""A Rust program on a runtime of one thread is frozen for longer than the key window, and its next new key is "too old".

It is `a_thawed_process_makes_keys_that_are_too_old.py` where `new_key` cannot block. With `threads` the runtime has several, and
with `control` the program awaits a barrier first, as the method's documentation says. It needs cargo and $SENNIT_SOURCE.

Promise: PROMISES.md/Retries: a first use may fail only "if the key is over ten minutes old".
Cause: `new_key` is not async, and nothing could carry its request while it blocked (crates/client/src/freezes.rs).
"""
import signal
import subprocess
import sys
import time

from plain_rig import PlainCluster
from rust_program import build
from script import CONTROL, children, judge, say

PROGRAM = """
#[tokio::main(flavor = "FLAVOR")]
async fn main() {
    let words: Vec<String> = std::env::args().collect();
    let client = sennit::Client::connect(sennit::ClientOptions::from_file(&words[1]).unwrap()).await.unwrap();
    println!("ready");
    std::io::stdin().read_line(&mut String::new()).unwrap();
    if words[2] == "True" {
        client.barrier().await.unwrap();
    }
    println!("{:?}", client.session().append_keyed(&client.new_key(), [3], "pay invoice 12").await);
}
"""


def case():
    program = build("thawed", PROGRAM.replace("FLAVOR", "multi_thread" if "threads" in sys.argv[1:] else "current_thread"))
    cluster = PlainCluster({"east": 3}, lanes=2, settings='[tuning]\nkey_window = "3s"\n')
    client = cluster.connect()
    worker = subprocess.Popen([program, cluster.file, str(CONTROL)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    children.append(worker)
    assert worker.stdout.readline() == "ready\n"
    worker.send_signal(signal.SIGSTOP)
    until = time.monotonic() + 10
    while time.monotonic() < until:
        client.session().append(4, "other work", idempotency_key=client.new_key())
        time.sleep(0.02)
    worker.stdin.write("\n")
    worker.stdin.flush()
    worker.send_signal(signal.SIGCONT)
    answer = worker.communicate(timeout=60)[0]
    say(answer)
    assert "TooOld" in answer or answer.startswith("Ok")
    return "TooOld" in answer


judge(case, seconds=900)
