// Package epochsim runs the machine of package lifecycle on one simulated node, under random calls of its chain node, crashes
// around each commit, stalled disks, clock steps and changes of its retention. The ceremonies, the beacon and the peers
// are models. The checkers have their own statement of the rules in docs/integrate/handover.md.
package epochsim
