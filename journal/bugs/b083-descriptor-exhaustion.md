# B83: Uploads and delta bases took every descriptor

- **Finder:** an independent tester (a model).
- **Symptom:** A node exited when 2,100 uploads, or one pack with 3,500 waiting delta bases, reached a descriptor limit of 4,096.
- **Cause:** Each upload and each waiting base had its own file, and nothing bounded their number.
- **Fix:** Uploads in files may take an eighth of the descriptor limit, and further ones are refused. The waiting bases of a thread share one file.
- **Cost:** A waiting base above 16 MiB is copied once more.
- **Tests:** `request_resources::refuses_uploads_beyond_an_eighth_of_the_descriptor_limit`, and `memory_budget::keeps_the_waiting_delta_bases_in_one_file` in `refquorum-git`.
