# Seams to rebuild on

2027-01-08. Status: adopted.

## The problem

The data path, the links, shipping and reads are all to be redesigned, by different people at once. Three things made each of them touch the others' code:

- `NodeContext` had 42 public fields, and 594 functions took it. A field's meaning was spread over everyone who wrote to it.
- `Head` also opened epochs, kept the catalogue and the settings, and ran retention. An append could not be read without those.
- Sockets were in three crates, and HTTP could reach anything in a node.

## What was done

| Step | Result |
|---|---|
| The epoch lane's duties left `Head` | `RegionHead` stands above the lanes, and borrows the epoch lane's log while this node heads it. Retention does the same for each lane. |
| `NodeContext` was divided | Fields that change together became types with methods: `Clocks`, `Links`, `HealthMonitor`, `Interval`, `Remembered`, `StreamUsers`. Read slots and lookups went to their only users. |
| Four interfaces | The link, the committed stream, health and the interval each have a written contract over the code as it was. `context/mod.rs` lists them. |
| A `gateway` crate | HTTP and the Kafka broker get tokens, limits and SDK clients from it. Neither depends on `protocol` or `storage`, so the compiler keeps them to the SDK. |

The division of `NodeContext` was checked by running six seeds before and after it. Each printed the same output.

## Options not taken

- **Traits for the four interfaces.** Each has one implementation, and the simulator already replaces everything below `Input` and `Output`. A trait would have added generics to hundreds of functions and hidden nothing more.
- **Passing each function only what it uses.** That is the right end, and new code does it. Doing it to old code first would have rewritten functions that are about to be deleted. So `NodeContext` still has 26 fields, where twelve would do.
- **Having `cli` compose the node with its gateways.** `Node::start` would then serve no HTTP, and every test that embeds a node would need to repeat the wiring. `node` depends on the gateways instead.
- **Moving the framing of messages to `link`.** `Framer` writes into the encoder's own buffers, and would have needed them public. It stays in `wire`, and `link` begins with striping alone.
- **A crate for the recipes.** Their documented methods are on the SDK's own types, such as `Client::join_group`. Moving them out would have broken every program that uses one, so they are a module of the SDK.
