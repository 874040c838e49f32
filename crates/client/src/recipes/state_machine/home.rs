//! Elects a topic's home, so that two regions which both declare themselves the home cannot both make updates. The
//! records are entries of the topic `_home.TOPIC`. See journal/630.
//!
//! A region appends a claim, and waits until it has all that each other region had written on admitting that. Any claim
//! that it still lacks then has its own as a cause. The winner is the lowest origin among the claims that have no other as a
//! cause, so every region that has made the round trip finds the same one (S5). The winner logs that it has won, and from
//! then on waits for nobody.
//!
//! A term ends when its winner is retired. Claims name their term, so that one which lost long ago cannot win the next.
//!
//! A region whose replicas share the topic, by owners or by updates that commute, records that too, and then reads the log. It
//! waits for nobody. Either it finds the claim, or its record came before it admitted that, and the claimant finds the record.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{Origin, Stamp, TopicId, Wire};

use crate::machine::{GatherReports, HearFromRegions, is_retired};
use crate::{Client, Retain, Session, SnapshotError, Start, StateError, Topic, TopicError, Until};

const HOME_PREFIX: &str = "_home.";

/// Its region is its entry's origin.
#[derive(Clone, Copy, Debug, Wire)]
struct HomeRecord {
    /// A deleted topic's records do not count for the next of its name.
    topic: TopicId,
    term: u32,
    has_won: bool,
}

/// How several regions update one topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub(super) enum Sharing {
    #[wire(tag = 0)]
    Owners,
    #[wire(tag = 1)]
    Commuting,
}

/// It is shorter than any [`HomeRecord`], so neither is taken for the other.
#[derive(Clone, Copy, Debug, Wire)]
struct SharingRecord {
    topic: TopicId,
    sharing: Sharing,
}

#[derive(Default)]
struct Records {
    terms: BTreeMap<u32, Term>,
    sharers: BTreeSet<(Origin, Sharing)>,
}

#[derive(Default)]
struct Term {
    /// Each region's first.
    claims: BTreeMap<Origin, Stamp>,
    winner: Option<Origin>,
}

/// What this region must do next to be the home.
enum Standing {
    Home,
    Unclaimed {
        term: u32,
    },
    /// No claim that is here beats its own.
    Leading {
        term: u32,
        claim: Stamp,
    },
}

struct HomeLog {
    session: Session,
    log: Topic,
    topic: TopicId,
}

/// Ends once the log records this region as the topic's home.
pub(super) async fn settle(client: &Client, topic: &Topic) -> Result<(), StateError> {
    let (log, mut heard) = (HomeLog::open(client, topic).await?, None);
    let claim_of = |term, has_won| HomeRecord { topic: topic.id(), term, has_won };
    loop {
        match log.standing(&log.read().await?, None).await? {
            Standing::Home => return Ok(()),
            Standing::Unclaimed { term } => log.append(claim_of(term, false)).await?,
            Standing::Leading { term, claim } if heard == Some(claim) => {
                log.append(claim_of(term, true)).await?
            }
            Standing::Leading { claim, .. } => {
                let round_trip = client.shared().run(HearFromRegions::new(Some(claim.epoch()), None)).await;
                round_trip.map_err(|region| StateError::HomeUnsettled { region })?;
                heard = Some(claim);
            }
        }
    }
}

/// Ends once the log records that this region shares the topic in this way, and has no other region's unlike declaration.
pub(super) async fn share(client: &Client, topic: &Topic, sharing: Sharing) -> Result<(), StateError> {
    let log = HomeLog::open(client, topic).await?;
    loop {
        let records = log.read().await?;
        log.standing(&records, Some(sharing)).await?;
        if records.sharers.contains(&(client.origin(), sharing)) {
            return Ok(());
        }
        log.append(SharingRecord { topic: topic.id(), sharing }).await?;
    }
}

impl HomeLog {
    async fn open(client: &Client, topic: &Topic) -> Result<Self, StateError> {
        // Topics whose long names begin alike share a log, since each record names its topic.
        let mut name = format!("{HOME_PREFIX}{}", topic.name());
        name.truncate(sennit_wire::MAX_TOPIC_NAME_BYTES);
        let log = match client.describe_topic(&name).await {
            Err(TopicError::Unknown(_)) => client.create_topic_with(&name, 1, Retain::Forever).await,
            found => found,
        };
        Ok(Self { session: client.session(), log: log.map_err(SnapshotError::from)?, topic: topic.id() })
    }

    /// It fails if another living region has won, or leads, or shares the topic in another way than `own`.
    async fn standing(&self, records: &Records, own: Option<Sharing>) -> Result<Standing, StateError> {
        let (client, Records { terms, sharers }) = (self.session.client(), records);
        let here = client.origin();
        if terms.values().any(|term| term.winner == Some(here)) {
            return Ok(Standing::Home);
        } else if terms.is_empty() && sharers.iter().all(|(_, sharing)| Some(*sharing) == own) {
            // Asking who is retired would wait for any node that is down.
            return Ok(Standing::Unclaimed { term: 0 });
        }
        let answers = client.shared().run(GatherReports::default()).await;
        let reports = Vec::from_iter(answers.into_iter().filter_map(|(_, report)| report));
        let is_unlike = |&&(origin, sharing): &&(Origin, Sharing)| {
            origin != here && Some(sharing) != own && !is_retired(&reports, origin)
        };
        if let Some((origin, _)) = sharers.iter().find(is_unlike) {
            return Err(StateError::OtherDeclaration { region: client.region_name(*origin) });
        }
        let mut number = 0;
        while let Some(term) = terms.get(&number) {
            let leader = self.leader(term).await?;
            if leader == here {
                return Ok(Standing::Leading { term: number, claim: term.claims[&here] });
            } else if !is_retired(&reports, leader) {
                return Err(StateError::OtherHome { region: client.region_name(leader) });
            }
            number += 1;
        }
        Ok(Standing::Unclaimed { term: number })
    }

    async fn read(&self) -> Result<Records, StateError> {
        let mut reader = self.session.read([&self.log], Start::Beginning, Until::End).await?;
        let Records { mut terms, mut sharers } = Records::default();
        while let Some(entry) = reader.next().await.transpose()? {
            let record =
                SharingRecord::from_bytes(entry.data.clone()).ok().filter(|it| it.topic == self.topic);
            sharers.extend(record.map(|it| (entry.stamp.origin(), it.sharing)));
            let record = HomeRecord::from_bytes(entry.data).ok().filter(|it| it.topic == self.topic);
            let Some(HomeRecord { term, has_won, .. }) = record else { continue };
            let (term, origin) = (terms.entry(term).or_default(), entry.stamp.origin());
            term.claims.entry(origin).or_insert(entry.stamp);
            if has_won {
                term.winner.get_or_insert(origin);
            }
        }
        Ok(Records { terms, sharers })
    }

    /// The winner, or else the region that wins unless a claim is yet to arrive.
    async fn leader(&self, term: &Term) -> Result<Origin, StateError> {
        if let Some(winner) = term.winner {
            return Ok(winner);
        }
        let mut claims = term.claims.iter();
        let (last, _) = claims.next_back().expect("a term begins with a claim");
        for (origin, claim) in claims {
            let links = self.session.client().links(*claim).await?;
            let is_cause =
                |rival: &Stamp| rival.origin() != *origin && links[rival.origin()] >= rival.epoch();
            if !term.claims.values().any(is_cause) {
                return Ok(*origin);
            }
        }
        // Causes form no cycle, so some claim has none.
        Ok(*last)
    }

    async fn append(&self, record: impl Wire) -> Result<(), StateError> {
        let client = self.session.client();
        match self.session.append(&self.log, record.to_bytes()).await {
            Ok(_) => Ok(()),
            Err(error) if error.is_definite() => Err(error.into()),
            // A second copy does no harm, and the caller must not take this for its update's unknown outcome.
            Err(_) => Err(StateError::HomeUnsettled { region: client.region_name(client.origin()) }),
        }
    }
}
