//! Consumers of the event feeds, which take their cursors to a random node for each page.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use refquorum_check::feed::{Event, Feed};
use refquorum_check::history::{Record, Time};
use refquorum_cluster::{Cluster, Error, EventCursor, EventPage};
use refquorum_types::RepositoryName;
use tokio::time::{Instant, sleep};

use crate::executor::{CONTROL_PROCESS, spawn_task};
use crate::operator::run_command;
use crate::random::{choose_item, sample_duration};
use crate::simulation::Simulation;
use crate::workload::REPOSITORY_NAMES;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(60);
/// Exceeds the time in which a settled cluster decides the votes that a crash has left.
const FINAL_WAIT_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Consumers {
    running_count: Cell<usize>,
    is_finishing: Cell<bool>,
}

#[derive(Clone)]
pub struct Consumer {
    cursor: Option<EventCursor>,
    pub feed: Feed,
}

impl Consumer {
    pub fn new(repository: Option<&str>) -> Self {
        let feed =
            Feed { name: "consumer".into(), repository: repository.map(String::from), ..Feed::default() };
        Self { cursor: None, feed }
    }
}

fn convert_event(event: &refquorum_cluster::Event, time: Time) -> Event {
    Event {
        r#type: event.get_kind().as_str().into(),
        repository: event.repository_name.as_ref().expect("each event of a page has a name").to_string(),
        r#ref: event.get_ref_name().map(ToString::to_string),
        oid: event.oid.map(|oid| oid.to_string()),
        version: event.get_version(),
        incarnation: event.compute_incarnation().to_string(),
        time,
    }
}

impl Simulation {
    /// Returns the number of events, or `None` after a failure.
    pub async fn read_event_page(&self, consumer: &mut Consumer, timeout: Duration) -> Option<usize> {
        let (cursor, repository) = (consumer.cursor.clone(), consumer.feed.repository.clone());
        let read_events = async move |cluster: Arc<Cluster>| {
            let Some(name) = repository else {
                // Like the route's check of its token, this read needs a majority, which a node of an earlier cluster lacks.
                let name = RepositoryName::parse_str("simulation/absent").expect("the name is valid");
                match cluster.repositories.find_repository(&name).await {
                    Err(Error::RepositoryNotFound(_)) => {}
                    result => _ = result?,
                }
                return cluster.events.read_cluster_events(cursor, timeout, None).await;
            };
            let name = RepositoryName::parse_str(&name).expect("the name is valid");
            let repository = cluster.repositories.open_repository(&name, 0).await?;
            cluster.events.read_repository_events(&repository, cursor, timeout).await
        };
        let result = run_command(&self.choose_machine(), read_events).await;
        tracing::info!(consumer = consumer.feed.name, ?result);
        if let Err(error @ Error::CursorExpired(_)) = &result {
            consumer.feed.error = Some(error.to_string());
        }
        let (EventPage { events, next_cursor, .. }, time) =
            (result.ok()?, self.recorder.borrow_mut().allocate_time());
        if consumer.cursor.replace(next_cursor).is_none() {
            consumer.feed.start = time;
        }
        consumer.feed.events.extend(events.iter().map(|event| convert_event(event, time)));
        Some(events.len())
    }

    /// Reads pages until one is empty, or the cursor has expired.
    pub async fn read_to_end(&self, consumer: &mut Consumer) {
        let deadline = Instant::now() + LIVENESS_TIMEOUT;
        while consumer.feed.error.is_none()
            && self.read_event_page(consumer, FINAL_WAIT_TIME).await != Some(0)
        {
            if Instant::now() >= deadline {
                consumer.feed.error = Some(format!("the feed has no end after {LIVENESS_TIMEOUT:?}"));
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Reads the rest of the feed, and records all of it.
    pub async fn finish_consumer(&self, mut consumer: Consumer) {
        consumer.feed.end = self.recorder.borrow_mut().allocate_time();
        self.read_to_end(&mut consumer).await;
        self.statistics.borrow_mut().add_count("feed events", consumer.feed.events.len() as u64);
        self.statistics
            .borrow_mut()
            .add_count("feed events repeated", consumer.feed.count_repeated_events() as u64);
        self.recorder.borrow_mut().add_record(Record::Feed(consumer.feed));
    }

    /// Starts consumers that keep up, that lag, and that resume their first cursor at the end.
    pub fn start_consumers(self: &Rc<Self>) {
        for max_interval in [Duration::from_millis(300), Duration::from_secs(10), Duration::from_hours(1)] {
            self.consumers.running_count.update(|count| count + 1);
            spawn_task(CONTROL_PROCESS, self.clone().run_consumer(max_interval));
        }
    }

    async fn run_consumer(self: Rc<Self>, max_interval: Duration) {
        let (mut state, mut next_read_at) = (None::<(usize, Consumer)>, Instant::now());
        loop {
            sleep(RETRY_INTERVAL).await;
            let period_index = self.recorder.borrow().get_period_index();
            state.take_if(|(index, _)| Some(*index) != period_index);
            if self.consumers.is_finishing.get() {
                break;
            }
            let Some(period_index) = period_index else { continue };
            let (_, consumer) = state.get_or_insert_with(|| {
                let mut consumer = Consumer::new(choose_item(&[None, None, Some(REPOSITORY_NAMES[0])]));
                consumer.feed.name = format!("consumer with max_interval={max_interval:?}");
                consumer.feed.follows_unrecorded_writes = period_index > 0;
                (period_index, consumer)
            });
            if consumer.cursor.is_none() || Instant::now() >= next_read_at {
                self.read_event_page(consumer, choose_item(&[Duration::ZERO, Duration::from_secs(1)])).await;
                next_read_at = Instant::now() + max_interval - sample_duration(max_interval);
            }
        }
        // A cluster of version 6 issues no cursor.
        if let Some((_, consumer)) = state.filter(|(_, consumer)| consumer.cursor.is_some()) {
            self.finish_consumer(consumer).await;
        }
        self.consumers.running_count.update(|count| count - 1);
    }

    pub async fn finish_consumers(&self) {
        self.consumers.is_finishing.set(true);
        while self.consumers.running_count.get() > 0 {
            sleep(RETRY_INTERVAL).await;
        }
    }
}
