//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// AVX2 multiplies only 32-bit integers, but a fused multiply-add of doubles rounds once, and so can split a product of two
// 48-bit limbs exactly. The doubles near the rounder, 1.5 * 2^100, are the multiples of 2^48. Adding a product to one of them
// therefore adds the product's high part, and the product minus that increase is its low part, of at most 2^47.
//
// Every other operation is exact. A high sum has at most 7 products below 2^96, and so stays within 2^99 of the rounder. A
// column is an integer below 2^53: 16 low parts, the previous column's high sums, a carry and a limb of the modulus.
//
// A register holds half of a Vector's limb. The halves are interleaved, because each one's sums are a serial chain.

// BX points to x, y and the Montgomery quotient m, as doubles. CX points to the table.
#define X(limb, half) (64*(limb)+32*half)(BX)
#define Y(limb, half) (512+64*(limb)+32*half)(BX)
#define M(limb, half) (1024+64*(limb)+32*half)(BX)
#define P(limb) (avx2Table_modulus+32*(limb))(CX)

// For the two halves, Y0 and Y1 hold the column's high sums of x * y, Y2 and Y3 those of m * p, Y4 to Y7 the low sums, and
// Y8 and Y9 the carries from the previous column.
#define ROUNDER Y15
#define BIAS Y14

// Below 2^52, an integer is the mantissa of 2^52 plus that integer.
#define CONVERT(source, target) \
	VPOR    source, BIAS, Y0; \
	VSUBPD  BIAS, Y0, Y0;     \
	VMOVAPD Y0, target

#define CONVERT_LIMB(limb) \
	CONVERT((64*limb)(SI), X(limb, 0));    \
	CONVERT((64*limb+32)(SI), X(limb, 1)); \
	CONVERT((64*limb)(DI), Y(limb, 0));    \
	CONVERT((64*limb+32)(DI), Y(limb, 1))

// ADD_PRODUCT adds Y10 * factor.
#define ADD_PRODUCT(factor, high, low) \
	VMOVAPD     high, Y11;         \
	VFMADD231PD factor, Y10, high; \
	VSUBPD      high, Y11, Y11;    \
	VFMADD231PD factor, Y10, Y11;  \
	VADDPD      Y11, low, low

#define ADD_XY(i, j) \
	VMOVAPD X(i, 0), Y10;         \
	ADD_PRODUCT(Y(j, 0), Y0, Y4); \
	VMOVAPD X(i, 1), Y10;         \
	ADD_PRODUCT(Y(j, 1), Y1, Y5)

// TERMSn adds x[i] * y[j] + m[i] * p[j], and the next n-1 terms of that column.
#define TERMS1(i, j) \
	ADD_XY(i, j);                 \
	VMOVUPD P(j), Y10;            \
	ADD_PRODUCT(M(i, 0), Y2, Y6); \
	ADD_PRODUCT(M(i, 1), Y3, Y7)

#define TERMS2(i, j) TERMS1(i, j); TERMS1(i+1, j-1)
#define TERMS3(i, j) TERMS1(i, j); TERMS2(i+1, j-1)
#define TERMS4(i, j) TERMS1(i, j); TERMS3(i+1, j-1)
#define TERMS5(i, j) TERMS1(i, j); TERMS4(i+1, j-1)
#define TERMS6(i, j) TERMS1(i, j); TERMS5(i+1, j-1)
#define TERMS7(i, j) TERMS1(i, j); TERMS6(i+1, j-1)

#define CLEAR_SUMS \
	VMOVAPD ROUNDER, Y0; \
	VMOVAPD ROUNDER, Y1; \
	VMOVAPD ROUNDER, Y2; \
	VMOVAPD ROUNDER, Y3; \
	VXORPD  Y4, Y4, Y4;  \
	VXORPD  Y5, Y5, Y5;  \
	VXORPD  Y6, Y6, Y6;  \
	VXORPD  Y7, Y7, Y7

// JOIN_SUMS leaves the column's low part in carry, and its high part in high.
#define JOIN_SUMS(high, otherHigh, low, otherLow, carry) \
	VSUBPD avx2Table_doubleRounder(CX), high, high; \
	VADDPD otherHigh, high, high;                   \
	VADDPD low, carry, carry;                       \
	VADDPD otherLow, carry, carry

// REDUCE_HALF chooses the limb of m, of at most 2^47, that makes the column a multiple of 2^48.
#define REDUCE_HALF(target, high, carry) \
	VMOVAPD     ROUNDER, Y11;                              \
	VFMADD231PD avx2Table_negatedInverse(CX), carry, Y11; \
	VSUBPD      Y11, ROUNDER, Y11;                         \
	VFMADD231PD avx2Table_negatedInverse(CX), carry, Y11; \
	VMOVAPD     Y11, target;                               \
	VFMADD231PD P(0), Y11, carry;                          \
	VADDPD      high, carry, carry;                        \
	VMULPD      avx2Table_inverseRadix(CX), carry, carry

// REDUCE ends one of the first eight columns, whose other terms have been added.
#define REDUCE(column) \
	ADD_XY(column, 0);                 \
	JOIN_SUMS(Y0, Y2, Y4, Y6, Y8);     \
	JOIN_SUMS(Y1, Y3, Y5, Y7, Y9);     \
	REDUCE_HALF(M(column, 0), Y0, Y8); \
	REDUCE_HALF(M(column, 1), Y1, Y9); \
	CLEAR_SUMS

#define STORE_INTEGER(value, target) \
	VADDPD  BIAS, value, Y10; \
	VXORPD  BIAS, Y10, Y10;   \
	VMOVDQU Y10, target

// OUTPUT_HALF adds a limb of p, because m can be negative. The product is then between 0.49p and 1.92p. Mode 9 rounds down.
#define OUTPUT_HALF(limb, half, high, carry) \
	VADDPD       P(limb), carry, Y12;                     \
	VMULPD       avx2Table_inverseRadix(CX), Y12, carry; \
	VROUNDPD     $9, carry, carry;                        \
	VFNMADD231PD avx2Table_radix(CX), carry, Y12;        \
	STORE_INTEGER(Y12, (64*limb+32*half)(DX));            \
	VFMADD231PD  avx2Table_inverseRadix(CX), high, carry

// OUTPUT ends column 8+limb.
#define OUTPUT(limb) \
	JOIN_SUMS(Y0, Y2, Y4, Y6, Y8); \
	JOIN_SUMS(Y1, Y3, Y5, Y7, Y9); \
	OUTPUT_HALF(limb, 0, Y0, Y8);  \
	OUTPUT_HALF(limb, 1, Y1, Y9);  \
	CLEAR_SUMS

// func multiplyAVX2(product, x, y *Vector, table *avx2Table)
TEXT ·multiplyAVX2(SB), 0, $1568-32
	MOVQ product+0(FP), DX
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DI
	MOVQ table+24(FP), CX
	LEAQ 31(SP), BX
	ANDQ $-32, BX
	VMOVUPD avx2Table_rounder(CX), ROUNDER
	VMOVUPD avx2Table_integerBias(CX), BIAS
	CONVERT_LIMB(0)
	CONVERT_LIMB(1)
	CONVERT_LIMB(2)
	CONVERT_LIMB(3)
	CONVERT_LIMB(4)
	CONVERT_LIMB(5)
	CONVERT_LIMB(6)
	CONVERT_LIMB(7)
	VXORPD Y8, Y8, Y8
	VXORPD Y9, Y9, Y9
	CLEAR_SUMS
	REDUCE(0)
	TERMS1(0, 1); REDUCE(1)
	TERMS2(0, 2); REDUCE(2)
	TERMS3(0, 3); REDUCE(3)
	TERMS4(0, 4); REDUCE(4)
	TERMS5(0, 5); REDUCE(5)
	TERMS6(0, 6); REDUCE(6)
	TERMS7(0, 7); REDUCE(7)
	TERMS7(1, 7); OUTPUT(0)
	TERMS6(2, 7); OUTPUT(1)
	TERMS5(3, 7); OUTPUT(2)
	TERMS4(4, 7); OUTPUT(3)
	TERMS3(5, 7); OUTPUT(4)
	TERMS2(6, 7); OUTPUT(5)
	TERMS1(7, 7); OUTPUT(6)
	VADDPD P(7), Y8, Y8
	VADDPD P(7), Y9, Y9
	STORE_INTEGER(Y8, 448(DX))
	STORE_INTEGER(Y9, 480(DX))
	VZEROUPPER
	RET

// Y8 holds the borrow and then the carry, Y9 the mask of the negative lanes, and Y10 the limb mask.
#define SUBTRACT_LIMB(limb, half, t) \
	VMOVDQU (64*limb+32*half)(SI), t;    \
	VPSUBQ  (64*limb+32*half)(DI), t, t; \
	VPSUBQ  Y8, t, t;                    \
	VPSRLQ  $63, t, Y8;                  \
	VPAND   Y10, t, t

// CORRECT_LIMB adds twice the modulus to the negative lanes.
#define CORRECT_LIMB(limb, half, t) \
	VPAND   (avx2Table_doubleModulus+32*limb)(CX), Y9, Y11; \
	VPADDQ  Y11, t, t;                                      \
	VPADDQ  Y8, t, t;                                       \
	VPSRLQ  $48, t, Y8;                                     \
	VPAND   Y10, t, t;                                      \
	VMOVDQU t, (64*limb+32*half)(DX)

#define SUBTRACT_HALF(half) \
	VPXOR Y8, Y8, Y8;           \
	SUBTRACT_LIMB(0, half, Y0); \
	SUBTRACT_LIMB(1, half, Y1); \
	SUBTRACT_LIMB(2, half, Y2); \
	SUBTRACT_LIMB(3, half, Y3); \
	SUBTRACT_LIMB(4, half, Y4); \
	SUBTRACT_LIMB(5, half, Y5); \
	SUBTRACT_LIMB(6, half, Y6); \
	SUBTRACT_LIMB(7, half, Y7); \
	VPXOR Y9, Y9, Y9;           \
	VPSUBQ Y8, Y9, Y9;          \
	VPXOR Y8, Y8, Y8;           \
	CORRECT_LIMB(0, half, Y0);  \
	CORRECT_LIMB(1, half, Y1);  \
	CORRECT_LIMB(2, half, Y2);  \
	CORRECT_LIMB(3, half, Y3);  \
	CORRECT_LIMB(4, half, Y4);  \
	CORRECT_LIMB(5, half, Y5);  \
	CORRECT_LIMB(6, half, Y6);  \
	CORRECT_LIMB(7, half, Y7)

// func subtractAVX2(difference, x, y *Vector, table *avx2Table)
TEXT ·subtractAVX2(SB), NOSPLIT, $0-32
	MOVQ difference+0(FP), DX
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DI
	MOVQ table+24(FP), CX
	VMOVDQU avx2Table_limbMask(CX), Y10
	SUBTRACT_HALF(0)
	SUBTRACT_HALF(1)
	VZEROUPPER
	RET
