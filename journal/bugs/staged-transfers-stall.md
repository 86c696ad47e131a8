# A new staged transfer stalled all running ones

Each transfer made the shared copy stream wait for the engine's newest forward pass. The ring queues one slot at a time, so the slots of older transfers waited too.
With simulated streams and a load in every step, 0 of 40 loads ended within their 40 steps.

Now each transfer records an event, and a thread passes it to the ring once that has completed. The copy stream waits for nothing.
A stream for each transfer would also work, but needs a device slot for each. Polling the event in the engine's thread would add up to a step.

In the same simulation 39 of 40 loads now end, with a median of 150 ms instead of 1,163 ms.
`test_transfer_waits_for_its_own_forward_pass_and_no_later_one` has simulated events. Nothing has run on a GPU.
