# The cost of moving a leadership

## Problem

At the peak on 48 machines, [leader weights](leader-weights.md) moved 29 leaderships a second without a fault, and an append that met a move waited 150-300 ms.

## Design

The Raft protocol is unchanged. The former leader holds writes during its transfer, and redirects them with the vote that ends its term. The candidate holds requests until it has won.
Routers get a `LeaderHint`, the new leader pushes the bytes that a replaced subscription has missed, and the result of a forwarded append names its leader to the client.
