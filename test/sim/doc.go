// Package sim is the discrete-event core that the ceremony, gossip and mesh simulators share: a scheduler,
// node clocks, a network model, a disk model, path counters and a parallel seed runner.
//
// A run is a function of its seed, provided that the simulator takes all randomness from [Scheduler.Rand], takes
// all time from the scheduler or a [Clock], and never lets map iteration order affect an event. One run uses one
// goroutine; no type in this package is safe for concurrent use. Only tests and benchmarks import it.
package sim
