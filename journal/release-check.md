# The independent check of release 0.3.0

## The question for separate machines

A killed process keeps the page cache, so one machine cannot show a missing fsync. Do the standby's terms, the banks' votes, the final plans
and the pipelined commit survive real power losses of one, several and all machines, while steps are streamed, deferred and exported?
And does a coordinator's memory level off with 60 banks, which are too many processes for one shared machine? Eight machines of 4 cores are the fewest
that give each server two machines, and put no majority of the banks on one.
