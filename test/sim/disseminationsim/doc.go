// Package disseminationsim runs package dissemination alone on simulated links and TCP connections. Dealings are only sizes
// here, so a committee of 1,000 takes seconds. Package ceremonysim runs the same code in a whole ceremony.
package disseminationsim
