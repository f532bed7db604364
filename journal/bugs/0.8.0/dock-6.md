# dock-6: `apply --full-stop` moves and retires machines that are not parked

Status: open

An outside test (a model) noted it in 3bb0684c, and kept no script. The manual says that a machine that runs is never moved or retired. The restart's hold keeps such a machine still until `release restart`.

No fix has been tried. To try: make the checks of a plain `apply`, which refuses until they are parked.
