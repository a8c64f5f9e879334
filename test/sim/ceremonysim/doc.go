// Package ceremonysim runs the production ceremony and agreement state machines, with real cryptography, under
// seeded faults and malicious members. It checks G1, G2, G4, G5 and G6 at every event that can affect them, and G3
// once the faults are within the limit. docs/test/testing.md describes its use.
//
// A member is Byzantine if it is malicious, loses or rolls back its disk, or runs twice. A random scenario has at
// most f Byzantine members; any member may crash, pause, be cut off or have a wrong clock. A malicious member runs
// the production state machine behind an attacker that changes, drops and adds messages; each strategy_*.go file
// holds one kind of attack. Only tests import this package.
package ceremonysim
