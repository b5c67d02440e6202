# 100,000 farms, steered live

**The question.** On one machine of 32 cores, 10,000 farms on one feeder ran their rounds and ticks on the wall clock. The farms alone would need
about 250 cores at ten times that. So only separate machines can say: do five replicas of 8 cores keep 100,000 farms on 110 feeders signalled every 10 s,
through a round, a killed owner, and two replicas that lose power and close no connection? What gives first when the load is raised?
And what does a slow, lossy line cost a round of 900?
