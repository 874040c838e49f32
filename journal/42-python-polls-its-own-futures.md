# The Python SDK polls Rust futures on the calling thread

2027-01-01. Status: in use. Code: `python/src/task.rs`.
[python/README.md](../python/README.md) has the later figures.

**The problem.** The usual bridge spawns each Rust future on Tokio, and hands its result to Python from another
thread. Cancelling then races with finishing: a read can take an entry that nobody receives, and a cancelled `submit`
can still append. Tokio's threads also need the interpreter's lock, even while the interpreter is shutting down.

**The choice.** Every native call returns a `Task` that only the calling thread polls. A blocking caller parks between
polls and looks for Ctrl-C. Under asyncio a waker writes one byte to a socket that the loop watches. A cancelled task
is never polled again, so cancelling is exact, and one binding serves both styles. The bridge was not built or measured.

**What it cost.** Merging a reader's pages happens under the interpreter's lock. The socket needs a Unix event loop.

**What was too slow.** Sending every asyncio call through one general coroutine gave 122,000 to 167,000 appends a
second, against 252,000 to 357,000 blocking. Nearly every submit and outcome in a pipeline is ready at once, so those
two now look before they set up a wait. The figures since are in [python/README.md](../python/README.md).
