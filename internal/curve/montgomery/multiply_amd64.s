//go:build !purego

#include "textflag.h"

#define ACCUMULATE_WORD(source, low, high) \
	MULXQ source, AX, BX; \
	ADOXQ AX, low;        \
	ADCXQ BX, high

// ACCUMULATE adds DX times the element at base to t0..t6, with one carry chain for each half of the products.
#define ACCUMULATE(base, t0, t1, t2, t3, t4, t5, t6) \
	XORQ  AX, AX;                      \
	ACCUMULATE_WORD(0(base), t0, t1);  \
	ACCUMULATE_WORD(8(base), t1, t2);  \
	ACCUMULATE_WORD(16(base), t2, t3); \
	ACCUMULATE_WORD(24(base), t3, t4); \
	ACCUMULATE_WORD(32(base), t4, t5); \
	ACCUMULATE_WORD(40(base), t5, t6); \
	MOVQ  $0, AX;                      \
	ADOXQ AX, t6

// ROUND is one iteration of multiplyPortable. It needs t6 = 0 and leaves t0 = 0, so the next round rotates the registers.
#define ROUND(offset, t0, t1, t2, t3, t4, t5, t6) \
	MOVQ  offset(DI), DX;                       \
	ACCUMULATE(SI, t0, t1, t2, t3, t4, t5, t6); \
	MOVQ  48(CX), DX;                           \
	IMULQ t0, DX;                               \
	ACCUMULATE(CX, t0, t1, t2, t3, t4, t5, t6)

// func multiplyAssembly(product, x, y *Element, m *Modulus)
TEXT ·multiplyAssembly(SB), NOSPLIT, $0-32
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DI
	MOVQ m+24(FP), CX
	XORQ R8, R8
	XORQ R9, R9
	XORQ R10, R10
	XORQ R11, R11
	XORQ R12, R12
	XORQ R13, R13
	XORQ R14, R14
	ROUND(0, R8, R9, R10, R11, R12, R13, R14)
	ROUND(8, R9, R10, R11, R12, R13, R14, R8)
	ROUND(16, R10, R11, R12, R13, R14, R8, R9)
	ROUND(24, R11, R12, R13, R14, R8, R9, R10)
	ROUND(32, R12, R13, R14, R8, R9, R10, R11)
	ROUND(40, R13, R14, R8, R9, R10, R11, R12)

	// Subtract the modulus from a copy, and keep the copy unless that borrows.
	MOVQ    R14, AX
	MOVQ    R8, BX
	MOVQ    R9, DX
	MOVQ    R10, SI
	MOVQ    R11, DI
	MOVQ    R12, R13
	SUBQ    0(CX), AX
	SBBQ    8(CX), BX
	SBBQ    16(CX), DX
	SBBQ    24(CX), SI
	SBBQ    32(CX), DI
	SBBQ    40(CX), R13
	CMOVQCC AX, R14
	CMOVQCC BX, R8
	CMOVQCC DX, R9
	CMOVQCC SI, R10
	CMOVQCC DI, R11
	CMOVQCC R13, R12
	MOVQ    product+0(FP), AX
	MOVQ    R14, 0(AX)
	MOVQ    R8, 8(AX)
	MOVQ    R9, 16(AX)
	MOVQ    R10, 24(AX)
	MOVQ    R11, 32(AX)
	MOVQ    R12, 40(AX)
	RET
