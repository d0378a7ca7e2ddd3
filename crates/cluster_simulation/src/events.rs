//! Consumers of the event feed: one follows it through random nodes, and one resumes its first cursor at the end.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use refquorum_check::history::{Event, Feed, Time};
use refquorum_cluster::{Cluster, Error, EventCursor, EventPage};
use refquorum_types::RepositoryName;
use tokio::time::{Instant, sleep};

use crate::faults::MAX_CLOCK_OFFSET;
use crate::operator::run_command;
use crate::random::{choose_item, sample_duration};
use crate::schedule::{LIVENESS_TIMEOUT, RETRY_INTERVAL};
use crate::simulation::Simulation;
use crate::workload::REPOSITORY_NAMES;

const MAX_WAIT_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Consumer {
    cursor: Option<EventCursor>,
    feed: Feed,
    is_finishing: bool,
}

fn convert_event(event: &refquorum_cluster::Event, time: Time) -> Event {
    Event {
        r#type: event.kind.get_name().into(),
        repository: event.repository_name.to_string(),
        r#ref: event.ref_name.as_ref().map(ToString::to_string),
        oid: event.oid.map(|oid| oid.to_string()),
        version: event.version,
        incarnation: event.format_incarnation(),
        time,
    }
}

impl Simulation {
    /// Returns the number of events, or `None` after a failure.
    async fn read_event_page(&self, consumer: &RefCell<Consumer>, timeout: Duration) -> Option<usize> {
        let (cursor, repository) =
            (consumer.borrow().cursor.clone(), consumer.borrow().feed.repository.clone());
        let read_events = async move |cluster: Arc<Cluster>| {
            let Some(name) = repository else {
                return cluster.events.read_events(None, cursor, timeout).await;
            };
            let name = RepositoryName::parse_str(&name).expect("the name is valid");
            let repository = cluster.repositories.open_repository(&name, 0).await?;
            cluster.events.read_events(Some(repository.get_id()), cursor, timeout).await
        };
        let result = run_command(&self.choose_machine(), read_events).await;
        let consumer = &mut *consumer.borrow_mut();
        match result {
            Ok(EventPage { events, next_cursor }) => {
                tracing::info!(consumer = consumer.feed.name, ?next_cursor, ?events);
                consumer.cursor = Some(next_cursor);
                let time = self.recorder.borrow_mut().allocate_time();
                consumer.feed.events.extend(events.iter().map(|event| convert_event(event, time)));
                return Some(events.len());
            }
            // A node of another cluster, or with a repository from before a loss, may have answered.
            Err(error @ Error::ExpiredCursor(_)) if consumer.is_finishing => {
                consumer.feed.error = Some(error.to_string())
            }
            Err(_) => {}
        }
        None
    }

    async fn repeat_event_read(&self, consumer: &RefCell<Consumer>, timeout: Duration) -> usize {
        let deadline = Instant::now() + LIVENESS_TIMEOUT;
        while Instant::now() < deadline && consumer.borrow().feed.error.is_none() {
            match self.read_event_page(consumer, timeout).await {
                Some(event_count) => return event_count,
                None => sleep(RETRY_INTERVAL).await,
            }
        }
        consumer.borrow_mut().feed.error.get_or_insert_with(|| "no node answers in a settled cluster".into());
        0
    }

    /// Replaces the consumers of an earlier period.
    pub async fn start_consumers(&self) {
        self.consumers.take();
        for name in ["live consumer", "idle consumer"] {
            let repository = choose_item(&[None, None, Some(REPOSITORY_NAMES[0])]).map(String::from);
            let feed = Feed { name: name.into(), repository, ..Feed::default() };
            let consumer = Rc::new(RefCell::new(Consumer { feed, ..Consumer::default() }));
            self.repeat_event_read(&consumer, Duration::ZERO).await;
            consumer.borrow_mut().feed.start = self.recorder.borrow_mut().allocate_time();
            self.consumers.borrow_mut().push(consumer);
        }
    }

    pub async fn run_live_consumer(self: Rc<Self>) {
        let max_interval = choose_item(&[Duration::from_millis(200), Duration::from_secs(8)]);
        loop {
            sleep(Duration::from_millis(20) + sample_duration(max_interval)).await;
            let consumer = self.consumers.borrow().first().cloned();
            if let Some(consumer) = consumer {
                self.read_event_page(&consumer, sample_duration(MAX_WAIT_TIME)).await;
            }
        }
    }

    /// Reads the rest of each feed, and records all of it.
    pub async fn finish_consumers(&self) {
        let consumers = self.consumers.take();
        consumers.iter().for_each(|consumer| consumer.borrow_mut().is_finishing = true);
        // A node whose clock is behind delivers an event that much later.
        sleep(MAX_CLOCK_OFFSET + 2 * MAX_WAIT_TIME).await;
        for consumer in consumers {
            while self.repeat_event_read(&consumer, MAX_WAIT_TIME).await > 0 {}
            let feed = std::mem::take(&mut consumer.borrow_mut().feed);
            self.statistics.borrow_mut().add_count("feed events", feed.events.len() as u64);
            self.recorder.borrow_mut().add_feed(feed);
        }
    }
}
