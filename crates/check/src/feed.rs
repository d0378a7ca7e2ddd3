//! The record of one consumer of an event feed.

use serde::{Deserialize, Serialize};

use crate::history::Time;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    pub name: String,
    /// `None` for the feed of the cluster.
    pub repository: Option<String>,
    /// Taken after the first cursor was received.
    pub start: Time,
    /// Taken before the consumer began to read the rest of the feed.
    pub end: Time,
    pub events: Vec<Event>,
    /// Whether the repositories have had writes that the history lacks, whose events may repeat.
    pub follows_unrecorded_writes: bool,
    /// An answer that the interface does not allow, or none after healing.
    pub error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub r#type: String,
    pub repository: String,
    pub r#ref: Option<String>,
    pub oid: Option<String>,
    pub version: u64,
    pub incarnation: String,
    /// Taken after the consumer received it.
    #[serde(default)]
    pub time: Time,
}

impl Event {
    /// Returns the ref name and the oid, unless the event is a deletion or has no ref.
    pub fn get_value(&self) -> Option<(&str, &str)> {
        self.r#ref.as_deref().zip(self.oid.as_deref())
    }
}

impl Feed {
    pub fn count_repeated_events(&self) -> usize {
        let keys =
            self.events.iter().map(|event| (&event.incarnation, &event.r#type, &event.r#ref, event.version));
        self.events.len() - keys.collect::<std::collections::HashSet<_>>().len()
    }
}
