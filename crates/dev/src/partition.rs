//! Which pairs of nodes the proxy separates.

use refquorum_types::NodeId;
use serde::{Deserialize, Serialize};

/// The default separates no nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partition {
    isolated_names: Vec<String>,
    /// These nodes reach both sides.
    exempt_names: Vec<String>,
}

impl Partition {
    pub fn new<T: AsRef<str>>(isolated_names: &[T], exempt_names: &[T]) -> Self {
        let copy_names = |names: &[T]| names.iter().map(|name| name.as_ref().into()).collect();
        Self { isolated_names: copy_names(isolated_names), exempt_names: copy_names(exempt_names) }
    }

    pub(crate) fn iterate_names(&self) -> impl Iterator<Item = &String> {
        self.isolated_names.iter().chain(&self.exempt_names)
    }

    pub(crate) fn separates_nodes(&self, source: NodeId, destination: NodeId) -> bool {
        let find_nodes = |names: &[String]| {
            [source, destination].map(|node| names.iter().any(|name| NodeId::from_name(name) == node))
        };
        let [is_source_isolated, is_destination_isolated] = find_nodes(&self.isolated_names);
        is_source_isolated != is_destination_isolated && find_nodes(&self.exempt_names) == [false; 2]
    }
}
