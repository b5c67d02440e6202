"""Editions of a feeder's restrictions, so that signals can't go on without the orders behind them.

An *edition* is one state of the operator's caps, limits, orders and listings for a feeder. Each signal
names the one that its owner had, and a farm passes over a signal whose edition it lacks.

    in a session   SiteConfig, FallBack, and last `NewRoundInputs`, which names the edition that they make up
    by datagram    EditionNamed, or a signal -> EditionWanted -> EditionPiece, or GreetNow

So a farm with no session, or with a dead one, catches up in one round trip and with no handshake. Each of
its reports acknowledges the edition that it holds. journal/decisions/editions.md has the options tried.
"""
