//go:build memcheck && linux

#include "textflag.h"

// func sendRequest(arguments *[6]uintptr) uintptr
//
// The rotations and the exchange change nothing on a processor. Valgrind takes them as a client request, and replies in DX.
TEXT ·sendRequest(SB), NOSPLIT, $0-16
	MOVQ  arguments+0(FP), AX
	XORQ  DX, DX
	ROLQ  $3, DI
	ROLQ  $13, DI
	ROLQ  $61, DI
	ROLQ  $51, DI
	XCHGQ BX, BX
	MOVQ  DX, ret+8(FP)
	RET
