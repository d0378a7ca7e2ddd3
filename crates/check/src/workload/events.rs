//! Consumers of the event feeds, each of which takes its cursor to a random node for every page.

use std::thread::Scope;
use std::time::Duration;

use rand::rngs::StdRng;
use serde::Deserialize;

use super::{ClientKind, Workload};
use crate::client::parse_json;
use crate::feed::{Event, Feed};
use crate::final_state::wait_until;
use crate::history::{Record, Response};
use crate::http::{HttpRequest, create_agent};

const RETRY_DELAY: Duration = Duration::from_millis(50);
const MIN_FULL_PAGE_LENGTH: usize = 64;
const PAGE_INTERVAL: Duration = Duration::from_millis(20);
/// Resumes its first cursor after the faults.
const IDLE_CONSUMER_NAME: &str = "idle consumer";

#[derive(Deserialize)]
struct EventPage {
    events: Vec<Event>,
    next_cursor: String,
}

pub struct EventConsumer<'a> {
    workload: &'a Workload<'a>,
    random: StdRng,
    agent: ureq::Agent,
    cursor: Option<String>,
    feed: Feed,
}

impl Workload<'_> {
    /// Returns consumers with their first cursors. Like idempotency keys, events need cluster version 7.
    pub fn create_event_consumers(&self) -> Vec<EventConsumer<'_>> {
        let feeds = [
            ("live consumer", None),
            ("live consumer", Some(&self.shared_repository)),
            (IDLE_CONSUMER_NAME, None),
        ];
        let feeds = feeds
            .into_iter()
            .filter(|_| self.accepts_idempotency_keys && self.has_client(ClientKind::Events));
        feeds.map(|(name, repository)| EventConsumer::new(self, name, repository)).collect()
    }
}

impl<'a> EventConsumer<'a> {
    /// Takes the first cursor.
    fn new(workload: &'a Workload<'a>, name: &str, repository: Option<&String>) -> Self {
        let feed = Feed { name: name.into(), repository: repository.cloned(), ..Feed::default() };
        let random = workload.create_random(name, usize::from(repository.is_some()));
        let mut consumer = Self { workload, random, agent: create_agent(), cursor: None, feed };
        if !wait_until(|| consumer.read_page().is_some()) {
            consumer.feed.error = Some("no node returned a cursor".into());
        }
        consumer.feed.start = workload.recorder.get_time();
        consumer
    }

    /// Returns whether the feed may have more events of this run, or `None` after a failure.
    fn read_page(&mut self) -> Option<bool> {
        let node = self.workload.choose_node(&mut self.random);
        let scope = self.feed.repository.as_ref().map(|name| format!("repos/{name}/")).unwrap_or_default();
        let query =
            self.cursor.as_ref().map(|cursor| format!("?cursor={cursor}&wait_seconds=1")).unwrap_or_default();
        let request = HttpRequest::from_path("GET", format!("/api/v1/{scope}events{query}"));
        let body = self.workload.create_remote(&self.agent, &node, "").send_request(&request);
        match body.and_then(|body| parse_json(&body)) {
            Ok(EventPage { mut events, next_cursor }) => {
                // Other clients of the cluster must not keep the final read from ending.
                let is_full = events.len() >= MIN_FULL_PAGE_LENGTH;
                events.retain(|event| event.repository.starts_with(&self.workload.owner));
                self.cursor = Some(next_cursor);
                let (time, has_more) = (self.workload.recorder.get_time(), is_full || !events.is_empty());
                self.feed.events.extend(events.into_iter().map(|event| Event { time, ..event }));
                return Some(has_more);
            }
            Err(Response::Refused(_) | Response::NotSent | Response::Unknown(_)) => {}
            Err(response) => self.feed.error = Some(format!("{response:?} from {}", node.name)),
        }
        None
    }

    /// Follows the feed until `stop_clients`, unless this is the idle consumer.
    pub fn spawn_follower<'scope>(&'scope mut self, scope: &'scope Scope<'scope, '_>) {
        if self.feed.name != IDLE_CONSUMER_NAME {
            scope.spawn(|| {
                self.workload.repeat_action(|| self.read_page().map_or(RETRY_DELAY, |_| PAGE_INTERVAL))
            });
        }
    }

    /// Reads the rest of the feed, and records all of it.
    pub fn finish_feed(mut self) {
        self.feed.end = self.workload.recorder.get_time();
        // The timeout applies to each page.
        let mut has_more = Some(true);
        while has_more == Some(true) && self.feed.error.is_none() {
            let read_page = || {
                has_more = self.read_page();
                has_more.is_some() || self.feed.error.is_some()
            };
            if !wait_until(read_page) {
                self.feed.error = Some("no node answers after the faults".into());
            }
        }
        self.workload.recorder.append_record(&Record::Feed(self.feed));
    }
}
