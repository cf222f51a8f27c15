# M4: random delays make the status name a healthy node as slow (open)

- **Found by** the simulation's `--restores` mode, in 1 of 3,000 seeds at 5e415b3: seed 91001023.
- **Symptom.** The scenario waits 60 s for a status without problems, while all links lose and delay 1% of the messages. In the replay, one
  node is named as slow for that whole time.
- **Cause.** Two reports of late copies within a second suffice, and each tick with both extends the verdict by 6 s.
- **Still open.** No change was tried. More samples would delay the detection of a real slow node. A wrong verdict makes sites avoid one
  replica for up to 30 s, or two minutes if the reports recur (UQ1), and affects no result.
- **Test.** `status_names_no_node_if_all_links_lose_and_delay_messages_equally` in crates/server/tests/simulated/slow_links.rs is expected
  to fail.
