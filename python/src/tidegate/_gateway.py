"""What the blocking and asyncio forms of an endpoint share."""

from . import _native


class EndpointBase:
    def __init__(self, endpoint: _native.Endpoint) -> None:
        self._endpoint = endpoint

    def leave(self) -> None:
        """Gives the endpoint up in good order, so that its next gateway costs no resume.

        That is final. Call it for a planned end such as SIGTERM, and never from `finally` or after a failure.
        Any thread may. `next` then gives `Silence`, and raises `Detached`.
        """
        self._endpoint.leave()
