# The port on separate machines

## Questions

One 32-core host cannot answer these, because its parties share cores, and the emulator's runs varied twofold under load:

1. Does the port reach its ratios to d26514a on every profile, including the private job and `continental`?
2. Does a run finish without an operator when a worker's, a coordinator's, a standby's or a bank's machine is lost for good, by power loss and by a silent partition? What are the gaps, and the rate afterwards?
3. What do HAProxy and a standby cost?

The 14-bank profiles need 22 machines, and two more for the proxies. `continental` needs 68.
