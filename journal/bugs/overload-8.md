# overload-8: admission ignores the time to save large states

Status: open

An independent test of overload (a model) found it, with `testing/bugs/overload/large-states-miss.py`. Of 1,000 accepted messages to actors with states of 500 KB, 792 missed.

A turn is booked with its handler's time and its log's, but not with the time to save its actor's state. No fix has been tried. Booking `saving` would not be enough: it allows 0.33 ns a byte, and the script's figures imply 2 to 3. A state is also saved once in each batch, so charging every turn would refuse most of what one large actor can do.
