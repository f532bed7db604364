# winch-4: after a lost addition, a running button's broadcasts are `Unconfirmed` for good

Status: fixed

An outside test (a model) found it. The client kept the lost line's fence, which the next addition never reached, and `status` said nothing. It is now refused and named, as [winch-3](winch-3.md) says. The tests are the same.
