# winch-7: after `--accept-loss` has lost a move, a running button's stop skips that machine

Status: fixed

An outside test (a model) found it. It is the plainest way to [winch-3](winch-3.md), with every step of the manual followed and nothing applied afterwards. The fix is the same. Test: that script with `--move`.
