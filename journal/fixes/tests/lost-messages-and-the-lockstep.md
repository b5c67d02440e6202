# Messages that were lost held up every later step of a simulation

Date: 2027-01-10. Area: tests. Test: tests/cluster/test_parts.py

On a busy machine, the test that pauses every replica in mid-hour was still running after 14 minutes. The cluster was sound, but each exchange of the lockstep waited out its limit. Every farm that had kept its session was exactly 530 messages short of its owner's count.
The likely cause is that the owner, on waking, went through all the steps that it had missed, and the relay dropped those old signals. That was not confirmed.

The lockstep took a session to lose nothing, which datagrams made untrue. A shortfall that stays the same while later messages arrive now counts as lost. A shortfall on a link that is only stopped does not.
