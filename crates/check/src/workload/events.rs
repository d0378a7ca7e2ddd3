//! Consumers of the event feeds, each of which takes its cursor to a random node for every page.

use std::time::Duration;

use rand::rngs::StdRng;
use serde::Deserialize;

use super::Workload;
use crate::client::parse_json;
use crate::final_state::wait_until;
use crate::history::{Event, Feed, Record, Response};
use crate::http::{HttpRequest, create_agent};

const RETRY_DELAY: Duration = Duration::from_millis(50);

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

impl<'a> EventConsumer<'a> {
    /// Takes the first cursor.
    pub fn new(workload: &'a Workload<'a>, name: &str, repository: Option<&String>) -> Self {
        let feed = Feed { name: name.into(), repository: repository.cloned(), ..Feed::default() };
        let random = workload.create_random(name, usize::from(repository.is_some()));
        let mut consumer = Self { workload, random, agent: create_agent(), cursor: None, feed };
        if !wait_until(|| consumer.read_page().is_some()) {
            consumer.feed.error = Some("no node returned a cursor".into());
        }
        consumer.feed.start = workload.recorder.get_time();
        consumer
    }

    /// Returns the number of events, or `None` after a failure.
    fn read_page(&mut self) -> Option<usize> {
        let node = self.workload.choose_node(&mut self.random);
        let scope = self.feed.repository.as_ref().map(|name| format!("repos/{name}/")).unwrap_or_default();
        let query =
            self.cursor.as_ref().map(|cursor| format!("?cursor={cursor}&wait_seconds=1")).unwrap_or_default();
        let request = HttpRequest::from_path("GET", format!("/api/v1/{scope}events{query}"));
        let body = self.workload.create_remote(&self.agent, &node, "").send_request(&request);
        match body.and_then(|body| parse_json(&body)) {
            Ok(EventPage { events, next_cursor }) => {
                self.cursor = Some(next_cursor);
                let (time, event_count) = (self.workload.recorder.get_time(), events.len());
                self.feed.events.extend(events.into_iter().map(|event| Event { time, ..event }));
                return Some(event_count);
            }
            Err(Response::Refused(_) | Response::NotSent | Response::Unknown(_)) => {}
            Err(response) => self.feed.error = Some(format!("{response:?} from {}", node.name)),
        }
        None
    }

    /// Returns the delay before its next call.
    pub fn run_action(&mut self) -> Duration {
        self.read_page().map_or(RETRY_DELAY, |_| Duration::ZERO)
    }

    /// Reads the rest of the feed, and records all of it.
    pub fn finish_feed(mut self) {
        // The timeout applies to each page.
        let mut event_count = Some(1);
        while event_count > Some(0) && self.feed.error.is_none() {
            let read_page = || {
                event_count = self.read_page();
                event_count.is_some() || self.feed.error.is_some()
            };
            if !wait_until(read_page) {
                self.feed.error = Some("no node answers after the faults".into());
            }
        }
        self.workload.recorder.append_record(&Record::Feed(self.feed));
    }
}
