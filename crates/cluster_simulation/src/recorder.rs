//! Records what the clients send and receive while the guarantees hold.
//!
//! They do not hold between a loss beyond the fault model and the end of the recovery from it. The history of a
//! schedule therefore consists of periods, each of which begins with the refs as they are then.

use std::time::Duration;

use refquorum_check::checker::check_history;
use refquorum_check::history::{Operation, Record, Request, Response, Time};
use refquorum_simulation::Violation;

use crate::clocks::get_true_duration;

#[derive(Default)]
pub struct Recorder {
    periods: Vec<Vec<Record>>,
    is_recording: bool,
    last_time: Time,
}

/// The indexes of a period and of a record in it.
pub type OperationId = (usize, usize);

impl Recorder {
    /// Each result is later than the previous one, because many events have the same virtual time.
    pub fn allocate_time(&mut self) -> Time {
        self.last_time = (self.last_time + 1).max(get_true_duration().as_nanos() as Time);
        self.last_time
    }

    pub fn is_recording(&self) -> bool {
        self.is_recording
    }

    /// Returns `None` while the guarantees are suspended.
    pub fn get_period_index(&self) -> Option<usize> {
        self.periods.len().checked_sub(1).filter(|_| self.is_recording)
    }

    pub fn count_periods(&self) -> usize {
        self.periods.len()
    }

    pub fn begin_period(&mut self, retention: Duration) {
        tracing::info!("the guarantees hold from now on");
        let retention = retention.as_nanos() as Time;
        self.periods.push(vec![Record::Setup { retention, are_faults_recorded: false }]);
        self.is_recording = true;
    }

    /// The outcomes of the operations in progress stay unknown.
    pub fn end_period(&mut self) {
        tracing::info!("the guarantees are suspended");
        let time = self.allocate_time();
        self.add_record(Record::Healed(time));
        self.is_recording = false;
    }

    pub fn add_record(&mut self, record: Record) -> Option<OperationId> {
        let period_index = self.get_period_index()?;
        self.periods[period_index].push(record);
        Some((period_index, self.periods[period_index].len() - 1))
    }

    pub fn start_operation(&mut self, node: &str, repository: &str, request: Request) -> Option<OperationId> {
        let start = self.allocate_time();
        self.add_record(Record::Operation(Operation {
            start,
            end: start,
            node: node.into(),
            second_node: None,
            interface: "simulation".into(),
            repository: repository.into(),
            request,
            response: Response::Unknown("in progress".into()),
        }))
    }

    pub fn finish_operation(&mut self, id: Option<OperationId>, response: Response) {
        let end = self.allocate_time();
        if let Some((period_index, index)) =
            id.filter(|id| self.is_recording && id.0 + 1 == self.periods.len())
            && let Record::Operation(operation) = &mut self.periods[period_index][index]
        {
            (operation.end, operation.response) = (end, response);
        }
    }

    /// Returns the earliest violation.
    pub fn check_periods(&self) -> Result<(), Violation> {
        let violations = self.periods.iter().flat_map(|records| check_history(records));
        let Some(violation) =
            violations.min_by_key(|violation| violation.operation.as_ref().map(|operation| operation.end))
        else {
            return Ok(());
        };
        Err(Violation(format!("{:?}: {}: {:?}", violation.guarantee, violation.message, violation.operation)))
    }
}
