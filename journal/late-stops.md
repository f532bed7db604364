# A late stop has one turn, and waits for it in a batch

A backlog of late stops could collapse a full host ([late-1](bugs/0.8.0/late-1.md)). [The path of a stop](../docs/internals/stops.md#who-owes-a-stop) has the mechanism.
