//! The state that the clients, the faults and the operator of one schedule share.

use std::cell::RefCell;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use refquorum_simulation::Violation;

use crate::faults::FaultState;
use crate::machine::Machine;
use crate::network::Network;
use crate::random::choose_item;
use crate::recorder::Recorder;
use crate::retention_check::RetentionCheck;
use crate::scenario::Scenario;
use crate::statistics::Statistics;
use crate::token_check::TokenCheck;
use crate::workload::Workload;

pub struct Simulation {
    pub scenario: Scenario,
    pub network: Arc<Network>,
    pub machines: Vec<Rc<Machine>>,
    pub workload: Workload,
    pub consumers: crate::events::Consumers,
    pub faults: RefCell<FaultState>,
    pub recorder: RefCell<Recorder>,
    pub statistics: RefCell<Statistics>,
    pub retention_check: RetentionCheck,
    pub token_check: TokenCheck,
    /// The first one that a client has found itself.
    pub violation: RefCell<Option<Violation>>,
}

impl Simulation {
    pub fn new(scenario: Scenario, directory: &Path) -> Self {
        let network = Arc::new(Network::default());
        let create_machine = |name| Rc::new(Machine::new(name, directory, &scenario, network.clone()));
        let machines = scenario.node_names.iter().copied().map(create_machine).collect();
        let (workload, faults, recorder, statistics, retention_check, token_check, violation) =
            Default::default();
        Self {
            scenario,
            network,
            machines,
            workload,
            consumers: Default::default(),
            faults,
            recorder,
            statistics,
            retention_check,
            token_check,
            violation,
        }
    }

    pub fn choose_machine(&self) -> Rc<Machine> {
        choose_item(&self.machines)
    }

    pub fn get_machine(&self, name: &str) -> &Rc<Machine> {
        self.machines.iter().find(|machine| machine.name == name).expect("every node has a machine")
    }

    pub fn report_violation(&self, message: String) {
        tracing::error!(message);
        self.violation.borrow_mut().get_or_insert(Violation(message));
    }

    pub fn count_event(&self, name: impl Into<String>) {
        self.statistics.borrow_mut().add_count(name, 1);
    }
}
