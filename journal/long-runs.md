# Long runs at the limits

## Questions

A billion rows take 61,000 steps, but no run of 60 banks had passed about 3,200, and none of 1,000 banks about 100.

1. Do 1,000 banks under `defer` train for 30 minutes with pauses, without the unexplained [stall of 25 s](top-ups.md), and with flat memory? That needs a whole machine without other load.
2. Does `continental` with standbys and `defer` keep its promises for 45 minutes, while banks pause and crash, links lose packets under CUBIC, and each kind of server machine loses its power?
   Real power loss, and 60 banks with their own links, need separate machines.
3. Does the recorded history of 1,000 banks pass the checker? Its recorders need more cores than one machine has left.
4. Does the whole main job give the reference's digest with standbys, while machines lose their power?
5. Do [the owners as collectors](bugs/two-connections-with-cubic-and-loss.md) restore the rate under CUBIC with loss? The emulator is too late on a loaded machine.
6. How far is the benchmark job from float64 after its whole epoch? Each seed needs 30 GB for its rows, and a machine for half an hour.
