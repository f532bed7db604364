# strain-4: one crane's slow stop handler gets its neighbours' stops refused

Status: open

Found by an outside test of overload (a model). 45 to 48 of 64 stops were refused as overloaded.

Cause: `leader/schedule/costs.rs` keeps a handler's measured time for each type and kind, and admission plans safety turns with it.

No fix has landed. It has no test yet.
