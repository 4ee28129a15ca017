# The 14-bank profiles on fast links

## Questions

`regional`, `mixed` with Adam and `constrained` miss their ratios. The emulator cannot rank them, so these questions need 22 machines.

1. Which messages set the step time of `constrained` and of Adam? Neither has been traced.
2. Which of `regional`'s two cycles can be shortened, and by what?
3. Do more parts per sum, a wider sum window and priority for slow banks' tasks help `continental` too? That needs 55 more machines.
