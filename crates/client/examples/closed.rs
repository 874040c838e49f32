use sennit::{Client, ClientOptions};
use std::time::{Duration, Instant};
#[tokio::main(worker_threads = 4)]
async fn main() {
    let a: Vec<String> = std::env::args().collect();
    for spec in &a[2..] {
        let n: Vec<u64> = spec.split('x').map(|it| it.parse().unwrap()).collect();
        let pause = Duration::from_millis(n.get(2).copied().unwrap_or(0));
        let mut clients = vec![];
        for _ in 0..n[0] {
            let c = Client::connect(ClientOptions::from_file(&a[1]).unwrap().region("east")).await.unwrap();
            c.session().append(0, "x").await.unwrap();
            clients.push(c);
        }
        let secs = if pause.is_zero() { 2 } else { 15 };
        let end = Instant::now() + Duration::from_secs(secs);
        let mut tasks = vec![];
        for c in &clients {
            for _ in 0..n[1] {
                let s = c.session();
                tasks.push(tokio::spawn(async move {
                    let mut v = vec![];
                    while Instant::now() < end {
                        let t = Instant::now();
                        s.append(fastrand::u32(..64), &[7u8; 200][..]).await.unwrap();
                        v.push(t.elapsed());
                        if !pause.is_zero() {
                            tokio::time::sleep(pause).await
                        }
                    }
                    v
                }));
            }
        }
        let mut all = vec![];
        for t in tasks {
            all.extend(t.await.unwrap());
        }
        all.sort();
        println!(
            "{spec}: {}/s p50 {:.2?} p90 {:.2?} p99 {:.2?}",
            all.len() as u64 / secs,
            all[all.len() / 2],
            all[all.len() * 9 / 10],
            all[all.len() * 99 / 100]
        );
    }
}
