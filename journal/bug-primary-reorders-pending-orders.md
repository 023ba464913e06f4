# A primary chooses the order of pending requests (open)

- **Found by:** the models that designed it, as a stated limit.
- **Symptom:** A primary that holds one client's request can order a later request of another client first, and stays in office. [The protocol](../docs/protocol.md#limits-on-the-primary) lists the delays that it can add. Completed requests never move.
- **Cause:** In Zyzzyva the primary alone assigns the order.
- **No fix without a new feature:** A backup cannot tell a primary that holds an envelope from a network that delayed it, so each threshold that stops the first also replaces correct primaries ([measurements](failure-detection.md)). Below the threshold the choice remains. Removing it needs another protocol: an order derived from a quorum's arrival times, which adds a round to every request, and threshold encryption against reading.
- **No order can be exact:** Let client A send at time 0 over a path of 6 ms to every replica, and client B at 5 ms over paths of 0 ms. Every replica sees what it would see if B had sent first, and a sender's own timestamp can lie. So no protocol orders pending requests by the time at which they were sent. It can only take the choice from one firm.
- **Test:** `known_issue_primary_orders_a_later_request_first`, which is expected to fail. The second request is sent 5 ms after the first.
