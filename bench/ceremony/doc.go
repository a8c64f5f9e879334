// Package ceremony measures one ceremony on real processes: the time to key, the dealers left out, and each member's CPU
// time, memory and upload. The patches in this directory are the readiness rules that the product does not use.
package ceremony
