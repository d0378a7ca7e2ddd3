# B483: one archive with a conversion held half of the memory budget

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A binary file of 480 MiB under `text=auto eol=crlf` made the node refuse all clones during the download.
- **Cause:** A converted file was loaded whole, and charged nine times its size until the end.
- **Fix:** All three conversions work on chunks. One pass classifies the file, one measures it, and one writes it. A symbolic link above 16 MiB gets 422 before the first byte.
- **Cost:** A converted file is read up to three times. A keyword that has not ended after 16 MiB fails the download after its start.
- **Tests:** `refquorum-git`, `archives::converts_large_files_in_bounded_memory` and `rejects_a_large_link_or_attributes_file_before_the_first_byte`.
