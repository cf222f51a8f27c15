# U10b: An open dashboard reports a failure after a successful simulation (open)

- **Found by** a model, as tester of the dashboard. It is the remainder of U10.
- **Cause.** The page takes a silent cluster for a stopped one only if its last status had paused rounds. `moefed simulate` stops its nodes
  without a pause.
- **Still open.** No fix was attempted. A pause would have to outlast the page's polling interval, which delays every simulation.
- **Test.** Case U10b reads the status as the page does, without a browser.
