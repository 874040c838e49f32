//! Runs async code that is written against the SDK's public API, such as snapshots and the examples.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::Waker;
use std::time::{Duration, SystemTime};

use sennit::simulated::Application;
use sennit_wire::Origin;

use super::{ClientId, DAWN_MS, MAX_WALL_LEAD_MS, World};

/// A client's process with an executor. As for any [program](World::run_program), the script judges the outcome.
#[derive(Clone)]
pub struct Process {
    pub id: ClientId,
    application: Rc<RefCell<Application>>,
    waker: Waker,
}

/// A task's output, once it has one.
pub struct Output<T>(Rc<RefCell<Option<T>>>);

impl Process {
    /// It works only inside this process's tasks.
    pub fn client(&self) -> sennit::Client {
        self.application.borrow().client().clone()
    }
}

impl<T> Output<T> {
    pub fn is_ready(&self) -> bool {
        self.0.borrow().is_some()
    }

    pub fn take(&self) -> Option<T> {
        self.0.take()
    }
}

impl World {
    pub fn new_process(&mut self, region: Origin) -> Process {
        self.new_process_behind(region, Duration::ZERO)
    }

    /// The same, with a wall clock that is slow by this much.
    pub fn new_process_behind(&mut self, region: Origin, lag: Duration) -> Process {
        let started = SystemTime::UNIX_EPOCH + Duration::from_millis(DAWN_MS + MAX_WALL_LEAD_MS) - lag;
        let application = Rc::new(RefCell::new(Application::new(self.cluster.clone(), region, started)));
        let (id, polled) = (self.new_client(region), application.clone());
        let waker =
            self.run_program(id, move |machine, now, waker| polled.borrow_mut().poll(machine, now, waker));
        Process { id, application, waker }
    }

    /// Lets the process connect to another region, whatever is cut between the nodes. Otherwise it reaches only its own.
    pub fn let_reach(&mut self, process: &Process, region: Origin) {
        let there = self.new_process(region);
        process.application.borrow().reach(&there.application.borrow(), there.waker.clone());
        self.clients[process.id.0].siblings.push(there.id);
        self.clients[there.id.0].siblings.push(process.id);
    }

    pub fn spawn<T: 'static>(
        &mut self,
        process: &Process,
        task: impl Future<Output = T> + 'static,
    ) -> Output<T> {
        let output = Rc::new(RefCell::new(None));
        let shared = output.clone();
        process.application.borrow().spawn(async move { drop(shared.replace(Some(task.await))) });
        self.wake_program(process.id, &process.waker);
        Output(output)
    }

    /// Runs the world until the task has its output.
    pub fn block_on<T: 'static>(&mut self, process: &Process, task: impl Future<Output = T> + 'static) -> T {
        let output = self.spawn(process, task);
        self.run_until("a task to end", |_| output.is_ready());
        output.take().expect("it is ready")
    }
}
