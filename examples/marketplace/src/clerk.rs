//! A clerk: one server of the marketplace, with its own replica of the books.
//!
//! Clerks share nothing but the log. Any number may work in a region, and a new one starts from a snapshot.

use sennit::{AcrossRegions, Client, Context, Origin, Retain, StateMachine, StateOptions};

use crate::books::{Action, Books, Seller};

pub const SELLERS: Seller = 6;

pub struct Clerk(StateMachine<Books>);

impl Clerk {
    pub async fn new(client: &Client) -> anyhow::Result<Self> {
        let topic = client.create_topic_with("market", 4, Retain::Forever).await?;
        // A real market would save far less often.
        let options = StateOptions { snapshot_every: Some(100), trim: true };
        let books =
            client.session().state_machine("books", &topic, Books::default(), Books::apply, options).await?;
        // Each region checks and changes only its own shelves.
        Ok(Self(books.across_regions(AcrossRegions::Commuting)))
    }

    pub fn books(&self) -> &Books {
        self.0.state()
    }

    pub fn region(&self) -> Origin {
        self.0.session().client().origin()
    }

    /// Carries out an action if the stock is there, and says whether it was. This waits for no other region.
    pub async fn act(&mut self, action: Action) -> anyhow::Result<bool> {
        let (region, data) = (self.region(), serde_json::to_vec(&action)?);
        let sellers = action.sellers().into_iter().map(|seller| seller.to_string());
        Ok(self
            .0
            .update(sellers, |books| books.allows(region, &action).then_some(&data).ok_or(()))
            .await?
            .is_ok())
    }

    /// Shelves what has been allotted to this region. If two clerks try, the second finds it gone.
    pub async fn receive_allotments(&mut self) -> anyhow::Result<()> {
        for (allotment, sent) in self.books().in_transit.clone() {
            if sent.to == self.region() {
                self.act(Action::Receive { seller: sent.seller, allotment }).await?;
            }
        }
        Ok(())
    }

    /// All that this clerk has done or seen.
    pub fn context(&self) -> Context {
        self.0.session().context()
    }

    /// Brings the books up to all that other clerks, in any regions, had done or seen.
    pub async fn catch_up_with(&mut self, contexts: &[Context]) -> anyhow::Result<()> {
        for context in contexts {
            self.0.session().follow(context).await?;
        }
        Ok(self.0.catch_up().await.map(drop)?)
    }
}
