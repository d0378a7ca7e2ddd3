use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn get_status(registry: &JobRegistry) -> (JobPhase, u64) {
    let (_, status) = registry.list_statuses()[0];
    (status.phase, status.failure_count)
}

#[tokio::test(start_paused = true)]
async fn retries_a_failed_step_with_its_state_until_completion() {
    async fn run_step(times: &Arc<Mutex<Vec<Instant>>>, job: &mut Job<u32>) -> JobResult {
        times.lock().push(Instant::now());
        job.state += 1;
        match job.state {
            1 | 2 => Err("injected failure".into()),
            3 => {
                job.count_failure();
                Ok(NextStep::After(100 * SECOND))
            }
            4 => Ok(NextStep::Immediately),
            _ => Ok(NextStep::Never),
        }
    }
    let (registry, times, started_at) = (JobRegistry::default(), Arc::default(), Instant::now());
    let spec =
        JobSpec::new("test").with_start_delay(SECOND).with_retry(10 * SECOND, "the test job has failed");
    tokio::spawn(registry.register_job(spec, Arc::clone(&times), 0, run_step));
    for (seconds, expected) in
        [(5, (JobPhase::Retrying, 1)), (50, (JobPhase::Running, 3)), (500, (JobPhase::Complete, 3))]
    {
        tokio::time::sleep_until(started_at + seconds * SECOND).await;
        assert_eq!(get_status(&registry), expected, "seconds={seconds}");
    }
    let offsets: Vec<_> = times.lock().iter().map(|time| (*time - started_at).as_secs()).collect();
    assert_eq!(offsets, [1, 11, 21, 121, 121]);
    registry.cancel_jobs();
    assert_eq!(get_status(&registry), (JobPhase::Complete, 3));
}

#[tokio::test(start_paused = true)]
async fn cancellation_drops_a_waiting_step() {
    async fn run_step(_: &Arc<()>, _: &mut Job) -> JobResult {
        std::future::pending().await
    }
    let (registry, service) = (JobRegistry::default(), Arc::new(()));
    tokio::spawn(registry.register_job(JobSpec::new("test"), service.clone(), (), run_step));
    tokio::time::sleep(SECOND).await;
    assert_eq!(Arc::strong_count(&service), 2);
    registry.cancel_jobs();
    tokio::time::sleep(SECOND).await;
    assert_eq!(Arc::strong_count(&service), 1);
    assert_eq!(get_status(&registry), (JobPhase::Cancelled, 0));
}
