//! `sennit group`: lists, describes, moves and deletes consumer groups. `sennit read --group` joins one.

use clap::Subcommand;
use sennit::{GroupMove, GroupStatus};
use serde_json::json;

use crate::target::Target;

#[derive(Subcommand)]
pub enum Group {
    /// Show the name of each group that the region knows of
    List {
        /// Print {"name": "…"} for each
        #[arg(long)]
        json: bool,
    },
    /// Show a group's lag in the region, and each shard's owner
    Describe {
        name: String,
        /// Print it all as one JSON object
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
    /// Forget the places of a group that has no live member. The next to join starts it again, at its --from
    Delete { name: String },
}

impl Group {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        let client = target.connect().await?;
        match self {
            Self::List { json: false } => client.groups().await?.iter().for_each(|name| println!("{name}")),
            Self::List { json: true } => {
                client.groups().await?.iter().for_each(|name| println!("{}", json!({ "name": name })))
            }
            Self::Describe { name, json: true } => println!("{}", json!(client.describe_group(&name).await?)),
            Self::Describe { name, json: false } => print(&client.describe_group(&name).await?),
            Self::Move { name, every_region: true, .. } => {
                client.move_group(&name, GroupMove::EveryRegion).await?
            }
            Self::Move { name, kafka: true, force, .. } => {
                sennit_kafka::move_group(&client, &name, force).await?
            }
            Self::Move { name, force: true, .. } => client.move_group(&name, GroupMove::HereByForce).await?,
            Self::Move { name, .. } => client.move_group(&name, GroupMove::Here).await?,
            Self::Delete { name } => client.delete_group(&name).await?,
        }
        Ok(())
    }
}

fn print(group: &GroupStatus) {
    println!("{group}");
    for lag in &group.shards {
        let owner = lag.member.as_ref().map_or("no member".into(), |id| format!("member {id}"));
        println!("  {}/{}\t{owner}\tlag {}{}", lag.topic, lag.shard, group.lag_prefix(), lag.lag_entries);
    }
    for member in group.members.iter().filter(|member| member.shards.is_empty()) {
        println!("  member {} is standing by", member.id);
    }
    group.repeated.iter().for_each(|work| println!("  {work}"));
}
