//! A day at a marketplace with three regions, one of which is cut off at noon.
//!
//! [`books`] and [`clerk`] are the application. This file is its customers and its auditor, and
//! [`stage`] runs a cluster for them.

mod books;
mod clerk;
mod stage;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use futures::future::try_join_all;
use sennit::{Client, Origin};

use crate::books::Action;
use crate::clerk::{Clerk, SELLERS};
use crate::stage::Stage;

const CLERKS_IN_A_REGION: usize = 4;
const CUSTOMERS_IN_A_SHIFT: usize = 25;
/// Makes a shift last long enough for other regions' entries to arrive during it.
const BETWEEN_CUSTOMERS: Duration = Duration::from_millis(30);
/// Each seller's first stock in each region. It is too little, so clerks compete for the last of it.
const OPENING_CRATES: u32 = 60;

fn main() -> anyhow::Result<()> {
    stage::become_a_node_if_asked()?;
    tokio::runtime::Runtime::new()?.block_on(day())
}

async fn day() -> anyhow::Result<()> {
    let stage = Stage::start()?;
    let mut market = Market::new(stage.connect().await?).await?;

    println!("East stocks {SELLERS} sellers, and allots {OPENING_CRATES} crates of each to every region.");
    let stocked = market.open().await?;
    market.settle().await?;

    println!(
        "\nMorning: {CLERKS_IN_A_REGION} clerks in each region sell, move and allot stock, all at once."
    );
    market.trade().await?;

    println!("\nNoon: far is cut off. Every region goes on trading, and the books drift apart.");
    stage.cut_off("far")?;
    market.trade().await?;

    println!("\nEvening: the links heal, and the backlog arrives in the middle of trading.");
    stage.heal()?;
    market.trade().await?;

    println!("\nClosing: the regions catch up, and shelve what is still in transit.");
    market.settle().await?;
    market.show();
    market.audit(stocked).await
}

struct Market {
    regions: Vec<Client>,
    clerks: Vec<Clerk>,
    /// The crates that each region's customers were told are theirs.
    promised: BTreeMap<Origin, u64>,
}

impl Market {
    async fn new(regions: Vec<Client>) -> anyhow::Result<Self> {
        let clients = regions.iter().flat_map(|client| [client; CLERKS_IN_A_REGION]);
        Ok(Self { clerks: try_join_all(clients.map(Clerk::new)).await?, regions, promised: BTreeMap::new() })
    }

    /// Returns how many crates there are in the world.
    async fn open(&mut self) -> anyhow::Result<u64> {
        let (clerk, crates) = (&mut self.clerks[0], OPENING_CRATES * self.regions.len() as u32);
        for seller in 0..SELLERS {
            clerk.act(Action::Stock { seller, crates }).await?;
            for to in self.regions[1..].iter().map(Client::origin) {
                clerk.act(Action::Allot { seller, to, crates: OPENING_CRATES }).await?;
            }
        }
        Ok((SELLERS * crates).into())
    }

    async fn trade(&mut self) -> anyhow::Result<()> {
        let regions = self.regions.len() as u8;
        let sold = try_join_all(self.clerks.iter_mut().map(|clerk| work_a_shift(clerk, regions))).await?;
        for (clerk, crates) in self.clerks.iter().zip(sold) {
            *self.promised.entry(clerk.region()).or_default() += crates;
        }
        self.show();
        Ok(())
    }

    async fn settle(&mut self) -> anyhow::Result<()> {
        self.catch_up().await?;
        try_join_all(self.clerks.iter_mut().map(Clerk::receive_allotments)).await?;
        self.catch_up().await
    }

    async fn catch_up(&mut self) -> anyhow::Result<()> {
        let contexts: Vec<_> = self.clerks.iter().map(Clerk::context).collect();
        try_join_all(self.clerks.iter_mut().map(|clerk| clerk.catch_up_with(&contexts))).await.map(drop)
    }

    /// Prints how things look to one clerk in each region.
    fn show(&self) {
        for (client, clerks) in self.regions.iter().zip(self.clerks.chunks(CLERKS_IN_A_REGION)) {
            print!("  {:>7}'s books:", client.region_name(client.origin()));
            for region in self.regions.iter().map(Client::origin) {
                let total = clerks[0].books().total(region);
                print!("   {} sold {:>3}, holds {:>3}", client.region_name(region), total.sold, total.held);
            }
            println!();
        }
    }

    /// Restores the books afresh in each region, and holds them against what everyone was told.
    async fn audit(&self, stocked: u64) -> anyhow::Result<()> {
        let auditors = try_join_all(self.regions.iter().map(Clerk::new)).await?;
        let books = auditors[0].books();
        ensure!(self.clerks.iter().chain(&auditors).all(|clerk| clerk.books() == books), "the books differ");
        for (region, promised) in &self.promised {
            ensure!(
                books.total(*region).sold == *promised,
                "the books disagree with what customers were told"
            );
        }
        let (sold, held): (u64, u64) = (
            self.promised.values().sum(),
            books.shelves.keys().map(|region| books.total(*region).held).sum(),
        );
        ensure!(sold + held == stocked, "{sold} crates were sold and {held} are left, out of {stocked}");
        println!(
            "\nAll books are equal, and nothing is oversold: {sold} sold + {held} left = {stocked} stocked."
        );
        Ok(())
    }
}

/// Serves random customers, and returns how many crates they were told they had bought.
async fn work_a_shift(clerk: &mut Clerk, regions: u8) -> anyhow::Result<u64> {
    let mut sold = 0;
    for _ in 0..CUSTOMERS_IN_A_SHIFT {
        let (seller, crates) = (fastrand::u32(..SELLERS), fastrand::u32(1..=3));
        let other_seller = (seller + fastrand::u32(1..SELLERS)) % SELLERS;
        let other_region = Origin((clerk.region().0 + fastrand::u8(1..regions)) % regions);
        match fastrand::u8(..10) {
            0 => _ = clerk.act(Action::Allot { seller, to: other_region, crates }).await?,
            1 | 2 => _ = clerk.act(Action::Move { from: seller, to: other_seller, crates }).await?,
            _ if clerk.act(Action::Sell { seller, crates }).await? => sold += u64::from(crates),
            _ => {}
        }
        clerk.receive_allotments().await?;
        tokio::time::sleep(BETWEEN_CUSTOMERS).await;
    }
    Ok(sold)
}
