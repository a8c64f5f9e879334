// Package chain defines what a chain and its Tuvara nodes exchange: the
// validator registry, the network file, registrations, epoch announcements,
// certificates and evidence. It needs only the standard library.
//
// Hashes and signatures cover parsed values, so hex letter case, time zones
// and JSON layout never change a ceremony ID. Every parser bounds its input,
// rejects unknown and duplicate fields, and names the field and value at fault.
//
// A chain adopts an epoch's key only from a certificate's binary form that has
// passed [VerifyCertificate]. Package verifier has the other checks.
package chain
