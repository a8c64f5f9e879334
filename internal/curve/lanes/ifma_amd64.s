//go:build !purego

#include "textflag.h"

// Z24 holds one limb of a factor, Z25 a carry, and Z26 the limb mask. CX points to the constants.

#define ACCUMULATE_LIMB(limb, low, high) \
	VPMADD52LUQ limb, Z24, low;  \
	VPMADD52HUQ limb, Z24, high

#define ACCUMULATE_CONSTANT(offset, low, high) \
	VPMADD52LUQ.BCST offset(CX), Z24, low;  \
	VPMADD52HUQ.BCST offset(CX), Z24, high

// CARRY moves the signed excess of low into high.
#define CARRY(low, high) \
	VPSRAQ $52, low, Z25;   \
	VPADDQ Z25, high, high; \
	VPANDQ Z26, low, low

#define CARRY_ALL(t0, t1, t2, t3, t4, t5, t6, t7) \
	CARRY(t0, t1); \
	CARRY(t1, t2); \
	CARRY(t2, t3); \
	CARRY(t3, t4); \
	CARRY(t4, t5); \
	CARRY(t5, t6); \
	CARRY(t6, t7)

#define LOAD(base, t0, t1, t2, t3, t4, t5, t6, t7) \
	VMOVDQU64 0(base), t0;   \
	VMOVDQU64 64(base), t1;  \
	VMOVDQU64 128(base), t2; \
	VMOVDQU64 192(base), t3; \
	VMOVDQU64 256(base), t4; \
	VMOVDQU64 320(base), t5; \
	VMOVDQU64 384(base), t6; \
	VMOVDQU64 448(base), t7

#define STORE(base, t0, t1, t2, t3, t4, t5, t6, t7) \
	VMOVDQU64 t0, 0(base);   \
	VMOVDQU64 t1, 64(base);  \
	VMOVDQU64 t2, 128(base); \
	VMOVDQU64 t3, 192(base); \
	VMOVDQU64 t4, 256(base); \
	VMOVDQU64 t5, 320(base); \
	VMOVDQU64 t6, 384(base); \
	VMOVDQU64 t7, 448(base)

// ROUND adds x times one limb of y, and then the multiple of the modulus that clears t0. No sum exceeds 58 bits.
#define ROUND(offset, t0, t1, t2, t3, t4, t5, t6, t7, t8) \
	VPXORQ t8, t8, t8;                 \
	VMOVDQU64 offset(DI), Z24;         \
	ACCUMULATE_LIMB(Z16, t0, t1);      \
	ACCUMULATE_LIMB(Z17, t1, t2);      \
	ACCUMULATE_LIMB(Z18, t2, t3);      \
	ACCUMULATE_LIMB(Z19, t3, t4);      \
	ACCUMULATE_LIMB(Z20, t4, t5);      \
	ACCUMULATE_LIMB(Z21, t5, t6);      \
	ACCUMULATE_LIMB(Z22, t6, t7);      \
	ACCUMULATE_LIMB(Z23, t7, t8);      \
	VPXORQ Z24, Z24, Z24;              \
	VPMADD52LUQ.BCST 128(CX), t0, Z24; \
	ACCUMULATE_CONSTANT(0, t0, t1);    \
	ACCUMULATE_CONSTANT(8, t1, t2);    \
	ACCUMULATE_CONSTANT(16, t2, t3);   \
	ACCUMULATE_CONSTANT(24, t3, t4);   \
	ACCUMULATE_CONSTANT(32, t4, t5);   \
	ACCUMULATE_CONSTANT(40, t5, t6);   \
	ACCUMULATE_CONSTANT(48, t6, t7);   \
	ACCUMULATE_CONSTANT(56, t7, t8);   \
	VPSRLQ $52, t0, Z25;               \
	VPADDQ Z25, t1, t1

// func multiplyIFMA(product, x, y *Vector)
TEXT ·multiplyIFMA(SB), NOSPLIT, $0-24
	MOVQ product+0(FP), DX
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DI
	LEAQ ·constants(SB), CX
	MOVQ $0xfffffffffffff, AX
	VPBROADCASTQ AX, Z26
	LOAD(SI, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	VPXORQ Z0, Z0, Z0
	VPXORQ Z1, Z1, Z1
	VPXORQ Z2, Z2, Z2
	VPXORQ Z3, Z3, Z3
	VPXORQ Z4, Z4, Z4
	VPXORQ Z5, Z5, Z5
	VPXORQ Z6, Z6, Z6
	VPXORQ Z7, Z7, Z7
	ROUND(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8)
	ROUND(64, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9)
	ROUND(128, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10)
	ROUND(192, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11)
	ROUND(256, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12)
	ROUND(320, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13)
	ROUND(384, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14)
	ROUND(448, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	CARRY_ALL(Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	STORE(DX, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	VZEROUPPER
	RET

// func subtractIFMA(difference, x, y *Vector)
TEXT ·subtractIFMA(SB), NOSPLIT, $0-24
	MOVQ difference+0(FP), DX
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DI
	LEAQ ·constants(SB), CX
	MOVQ $0xfffffffffffff, AX
	VPBROADCASTQ AX, Z26
	LOAD(SI, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	VPSUBQ 0(DI), Z0, Z0
	VPSUBQ 64(DI), Z1, Z1
	VPSUBQ 128(DI), Z2, Z2
	VPSUBQ 192(DI), Z3, Z3
	VPSUBQ 256(DI), Z4, Z4
	VPSUBQ 320(DI), Z5, Z5
	VPSUBQ 384(DI), Z6, Z6
	VPSUBQ 448(DI), Z7, Z7
	CARRY_ALL(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)

	// Add twice the modulus to the negative lanes.
	VPSRAQ $63, Z7, Z24
	VPTESTMQ Z24, Z24, K1
	VPADDQ.BCST 64(CX), Z0, K1, Z0
	VPADDQ.BCST 72(CX), Z1, K1, Z1
	VPADDQ.BCST 80(CX), Z2, K1, Z2
	VPADDQ.BCST 88(CX), Z3, K1, Z3
	VPADDQ.BCST 96(CX), Z4, K1, Z4
	VPADDQ.BCST 104(CX), Z5, K1, Z5
	VPADDQ.BCST 112(CX), Z6, K1, Z6
	VPADDQ.BCST 120(CX), Z7, K1, Z7
	CARRY_ALL(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	STORE(DX, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	VZEROUPPER
	RET
