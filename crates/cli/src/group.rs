//! `sennit group`: lists, describes, steers and deletes consumer groups. `sennit read --group` joins one.

use std::time::Duration;

use clap::{Subcommand, ValueEnum};
use sennit::{GroupMove, GroupStatus, MemberStatus, Stamp, Start};
use sennit_kafka::Hazard;
use serde_json::json;

use crate::read::parse_start;
use crate::target::Target;

const ALL_GROUPS_TIMEOUT: Duration = Duration::from_secs(60);
/// What an operator is told after an overrule or a restore.
pub const AFTER_A_ROLLBACK: &str = "If you use Kafka's groups, they may have lost commits, so a partition with none may \
     be refused. Set the offsets of any group that needs it, and then run `sennit group forget-loss --kafka`.";

#[derive(Subcommand)]
pub enum Group {
    /// Show the name of each group that the region knows of
    List {
        /// Print {"name": "…"} for each
        #[arg(long)]
        json: bool,
    },
    /// Show a group's lag in the region, and each shard's owner, place and next entry
    Describe {
        #[arg(required_unless_present = "all")]
        name: Option<String>,
        /// Describe every group
        #[arg(long, conflicts_with = "name")]
        all: bool,
        /// Print each group as one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Make --region the one that a group works in. Its members elsewhere stand by as soon as they hear
    ///
    /// It waits for the old region's last commits, so nothing is done twice, and fails if that region is out of reach
    Move {
        name: String,
        /// Do not wait for the old region. Entries whose commits have yet to arrive are done again, and `status` names them
        #[arg(long)]
        force: bool,
        /// Let each region that has members process every entry, apart from the others
        #[arg(long, conflicts_with = "force")]
        every_region: bool,
        /// It is a group of Kafka clients
        #[arg(long, conflicts_with = "every_region")]
        kafka: bool,
    },
    /// Show or set whether a Kafka group may get committed records again when it moves to another region
    ///
    /// That can happen if several regions write a partition. By default its consumers get an error instead
    Repeats {
        /// The group need not exist yet
        name: String,
        choice: Option<Choice>,
        /// It is a group of Kafka clients. Sennit's own groups repeat nothing unless a move is forced
        #[arg(long, required = true)]
        kafka: bool,
    },
    /// Show or set whether a Kafka group may move to a region whose offsets are lower, as an earlier region's are
    ///
    /// Accept that only if its programs keep no offset to compare with later ones. By default its consumers get an error
    LowerOffsets {
        /// The group need not exist yet
        name: String,
        choice: Option<Choice>,
        /// It is a group of Kafka clients. Sennit's own groups have no offsets
        #[arg(long, required = true)]
        kafka: bool,
    },
    /// After a loss, an overrule or a restore, let Kafka groups' partitions with no commit follow `auto.offset.reset` again
    ///
    /// That may skip records, so first set the offsets of each group that had begun
    ForgetLoss {
        /// It is for the groups of Kafka clients. Delete one of Sennit's own that has lost its commits
        #[arg(long, required = true)]
        kafka: bool,
    },
    /// Move all of a group's places, back or forward. Live members go on from there. --region must be the group's home
    Reset {
        name: String,
        /// `beginning`, `oldest`, `end`, the stamp of the first entry to read, a time such as 2027-01-31T09:30:00Z, or '10m ago'
        #[arg(long, value_name = "PLACE", value_parser = |text: &str| parse_start(text).map(Box::new))]
        to: Box<Start>,
    },
    /// Have a group pass over one entry, such as one that its members fail on
    Skip {
        name: String,
        /// The entry's, as `group describe` or `read` prints it
        stamp: Stamp,
    },
    /// Forget the places of a group that has no live member. The next to join starts it again, at its --from
    Delete { name: String },
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Choice {
    Accept,
    Refuse,
}

impl Group {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        let client = target.connect().await?;
        match self {
            Self::List { json: false } => client.groups().await?.iter().for_each(|name| println!("{name}")),
            Self::List { json: true } => {
                client.groups().await?.iter().for_each(|name| println!("{}", json!({ "name": name })))
            }
            Self::Describe { name: Some(name), json, .. } => {
                print(&client.describe_group(&name).await?, json)
            }
            Self::Describe { name: None, json, .. } => {
                let groups = client.describe_groups(client.group_names().await?, ALL_GROUPS_TIMEOUT).await;
                for (name, group) in &groups {
                    match group {
                        Ok(group) => print(group, json),
                        Err(error) => eprintln!("{name}: {error}"),
                    }
                }
                anyhow::ensure!(
                    groups.iter().all(|(_, group)| group.is_ok()),
                    "some groups could not be described"
                );
            }
            Self::Move { name, every_region: true, .. } => {
                client.move_group(&name, GroupMove::EveryRegion).await?
            }
            Self::Move { name, kafka: true, force, .. } => {
                sennit_kafka::move_group(&client, &name, force).await?
            }
            Self::Move { name, force: true, .. } => client.move_group(&name, GroupMove::HereByForce).await?,
            Self::Move { name, .. } => client.move_group(&name, GroupMove::Here).await?,
            Self::Repeats { name, choice, .. } => {
                show_or_set(&client, &name, Hazard::Repeats, choice).await?
            }
            Self::LowerOffsets { name, choice, .. } => {
                show_or_set(&client, &name, Hazard::LowerOffsets, choice).await?
            }
            Self::ForgetLoss { .. } => {
                if !sennit_kafka::forget_losses(&client).await? {
                    eprintln!("no loss holds Kafka's groups back");
                }
            }
            Self::Reset { name, to } => client.reset_group(&name, *to).await?,
            Self::Skip { name, stamp } => {
                if !client.skip_entry(&name, stamp).await? {
                    eprintln!("{name} has already passed {stamp}");
                }
            }
            Self::Delete { name } => client.delete_group(&name).await?,
        }
        Ok(())
    }
}

async fn show_or_set(
    client: &sennit::Client,
    name: &str,
    hazard: Hazard,
    choice: Option<Choice>,
) -> anyhow::Result<()> {
    match choice {
        Some(choice) => sennit_kafka::set_accepts(client, name, hazard, choice == Choice::Accept).await?,
        None if sennit_kafka::accepts(client, name, hazard).await? => println!("accept"),
        None => println!("refuse"),
    }
    Ok(())
}

fn print(group: &GroupStatus, json: bool) {
    if json {
        return println!("{}", json!(group));
    }
    println!("{group}");
    let spell = |member: &MemberStatus| match &member.host {
        Some(host) => format!("member {} on {host}", member.id),
        None => format!("member {}", member.id),
    };
    let list = |stamps: &[String], none: &str| if stamps.is_empty() { none.into() } else { stamps.join(",") };
    for lag in &group.shards {
        let owner = group.members.iter().find(|member| Some(&member.id) == lag.member.as_ref());
        let owner = owner.map_or("no member".into(), spell);
        let (place, next) = (list(&lag.place, "beginning"), list(&lag.next, "none"));
        let (shard, bound) = (format!("{}/{}", lag.topic, lag.shard), group.lag_prefix());
        println!("  {shard}\tplace {place}\tnext {next}\t{owner}\tlag {bound}{}", lag.lag_entries);
    }
    for member in group.members.iter().filter(|member| member.shards.is_empty()) {
        println!("  {} is standing by", spell(member));
    }
    group.skipped.iter().for_each(|stamp| println!("  it will skip {stamp}"));
    group.repeated.iter().for_each(|work| println!("  {work}"));
}
