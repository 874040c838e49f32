//! Whether this broker is in touch with its region.
//!
//! One that is cut off from the other nodes hears of no new records and no new leaders, and its clients would stay with it
//! for minutes. So it says that nothing has changed only soon after a round trip, and otherwise closes the connection.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use sennit::Client;
use tokio::time::timeout;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Longer than a failover.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Contact {
    confirmed_at: Mutex<Option<Instant>>,
}

impl Contact {
    pub async fn check(&self, client: &Client) -> Result<()> {
        let began_at = Instant::now();
        if self.confirmed_at.lock().is_some_and(|at| began_at - at < CHECK_INTERVAL) {
            return Ok(());
        }
        let has_answered = matches!(timeout(CHECK_TIMEOUT, client.barrier()).await, Ok(Ok(_)));
        // If it still reaches another node, the lanes are most likely down for every broker, and it serves what it can.
        ensure!(
            has_answered || client.topology().nodes().len() > 1,
            "this broker is out of touch with its region"
        );
        *self.confirmed_at.lock() = Some(if has_answered { began_at } else { Instant::now() });
        Ok(())
    }
}
