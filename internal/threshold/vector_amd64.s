//go:build !purego

#include "textflag.h"

// Arithmetic modulo p = 2^255 - 19 on eight lanes. A vector is five limbs of 51 bits, each in one
// register. Results have limbs below 2^51 + 2^15, except that a selected product is only below 2^52,
// which is enough for multiplyVectors. No branch or address depends on data.

#define LIMB_MASK Z28
#define NINETEEN Z29

#define LOAD_CONSTANTS \
	VPBROADCASTQ constants<>+0(SB), LIMB_MASK; \
	VPBROADCASTQ constants<>+8(SB), NINETEEN

#define LOAD(offset, base, l0, l1, l2, l3, l4) \
	VMOVDQU64 (offset+0)(base), l0; \
	VMOVDQU64 (offset+64)(base), l1; \
	VMOVDQU64 (offset+128)(base), l2; \
	VMOVDQU64 (offset+192)(base), l3; \
	VMOVDQU64 (offset+256)(base), l4

// CARRY_AND_STORE moves the excess of each limb in Z10 to Z14, all below 2^61, to the next limb.
#define CARRY_AND_STORE(base) \
	VPSRLQ $51, Z10, Z0; \
	VPSRLQ $51, Z11, Z1; \
	VPSRLQ $51, Z12, Z2; \
	VPSRLQ $51, Z13, Z3; \
	VPSRLQ $51, Z14, Z4; \
	VPANDQ LIMB_MASK, Z10, Z10; \
	VPANDQ LIMB_MASK, Z11, Z11; \
	VPANDQ LIMB_MASK, Z12, Z12; \
	VPANDQ LIMB_MASK, Z13, Z13; \
	VPANDQ LIMB_MASK, Z14, Z14; \
	VPMADD52LUQ NINETEEN, Z4, Z10; \
	VPADDQ Z0, Z11, Z11; \
	VPADDQ Z1, Z12, Z12; \
	VPADDQ Z2, Z13, Z13; \
	VPADDQ Z3, Z14, Z14; \
	VMOVDQU64 Z10, 0(base); \
	VMOVDQU64 Z11, 64(base); \
	VMOVDQU64 Z12, 128(base); \
	VMOVDQU64 Z13, 192(base); \
	VMOVDQU64 Z14, 256(base)

// MULTIPLY_ROW adds limb times the limbs in Z5 to Z9 to five columns of low and of high halves.
#define MULTIPLY_ROW(limb, l0, l1, l2, l3, l4, h0, h1, h2, h3, h4) \
	VPMADD52LUQ Z5, limb, l0; \
	VPMADD52HUQ Z5, limb, h0; \
	VPMADD52LUQ Z6, limb, l1; \
	VPMADD52HUQ Z6, limb, h1; \
	VPMADD52LUQ Z7, limb, l2; \
	VPMADD52HUQ Z7, limb, h2; \
	VPMADD52LUQ Z8, limb, l3; \
	VPMADD52HUQ Z8, limb, h3; \
	VPMADD52LUQ Z9, limb, l4; \
	VPMADD52HUQ Z9, limb, h4

// ADD_HIGH adds a column of high halves, whose weight 2^52 is twice that of the next limb.
#define ADD_HIGH(high, column) \
	VPADDQ high, high, high; \
	VPADDQ high, column, column

// FOLD adds an upper column to the one five limbs below, since 2^255 = 19.
#define FOLD(upper, lower) \
	VPMULLQ NINETEEN, upper, upper; \
	VPADDQ upper, lower, lower

#define CLEAR(r0, r1, r2) \
	VPXORQ r0, r0, r0; \
	VPXORQ r1, r1, r1; \
	VPXORQ r2, r2, r2

// The limb mask, 19, 1, the first limb of 2p, and its other limbs.
DATA constants<>+0(SB)/8, $0x7ffffffffffff
DATA constants<>+8(SB)/8, $19
DATA constants<>+16(SB)/8, $1
DATA constants<>+24(SB)/8, $0xfffffffffffda
DATA constants<>+32(SB)/8, $0xffffffffffffe
GLOBL constants<>(SB), RODATA|NOPTR, $40

// func multiplyVectors(result, a, b *vector)
TEXT ·multiplyVectors(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_CONSTANTS
	LOAD(0, SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(0, DX, Z5, Z6, Z7, Z8, Z9)

	// Z10 to Z18 are the low halves of columns 0 to 8, and Z19 to Z27 their high halves.
	CLEAR(Z10, Z11, Z12)
	CLEAR(Z13, Z14, Z15)
	CLEAR(Z16, Z17, Z18)
	CLEAR(Z19, Z20, Z21)
	CLEAR(Z22, Z23, Z24)
	CLEAR(Z25, Z26, Z27)
	MULTIPLY_ROW(Z0, Z10, Z11, Z12, Z13, Z14, Z19, Z20, Z21, Z22, Z23)
	MULTIPLY_ROW(Z1, Z11, Z12, Z13, Z14, Z15, Z20, Z21, Z22, Z23, Z24)
	MULTIPLY_ROW(Z2, Z12, Z13, Z14, Z15, Z16, Z21, Z22, Z23, Z24, Z25)
	MULTIPLY_ROW(Z3, Z13, Z14, Z15, Z16, Z17, Z22, Z23, Z24, Z25, Z26)
	MULTIPLY_ROW(Z4, Z14, Z15, Z16, Z17, Z18, Z23, Z24, Z25, Z26, Z27)
	ADD_HIGH(Z19, Z11)
	ADD_HIGH(Z20, Z12)
	ADD_HIGH(Z21, Z13)
	ADD_HIGH(Z22, Z14)
	ADD_HIGH(Z23, Z15)
	ADD_HIGH(Z24, Z16)
	ADD_HIGH(Z25, Z17)
	ADD_HIGH(Z26, Z18)
	VPADDQ Z27, Z27, Z27
	FOLD(Z15, Z10)
	FOLD(Z16, Z11)
	FOLD(Z17, Z12)
	FOLD(Z18, Z13)
	FOLD(Z27, Z14)
	CARRY_AND_STORE(DI)
	VZEROUPPER
	RET

// func addVectors(result, a, b *vector)
TEXT ·addVectors(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_CONSTANTS
	LOAD(0, SI, Z10, Z11, Z12, Z13, Z14)
	VPADDQ 0(DX), Z10, Z10
	VPADDQ 64(DX), Z11, Z11
	VPADDQ 128(DX), Z12, Z12
	VPADDQ 192(DX), Z13, Z13
	VPADDQ 256(DX), Z14, Z14
	CARRY_AND_STORE(DI)
	VZEROUPPER
	RET

// func subtractVectors(result, a, b *vector)
TEXT ·subtractVectors(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_CONSTANTS
	LOAD(0, SI, Z10, Z11, Z12, Z13, Z14)
	VPADDQ.BCST constants<>+24(SB), Z10, Z10
	VPADDQ.BCST constants<>+32(SB), Z11, Z11
	VPADDQ.BCST constants<>+32(SB), Z12, Z12
	VPADDQ.BCST constants<>+32(SB), Z13, Z13
	VPADDQ.BCST constants<>+32(SB), Z14, Z14
	VPSUBQ 0(DX), Z10, Z10
	VPSUBQ 64(DX), Z11, Z11
	VPSUBQ 128(DX), Z12, Z12
	VPSUBQ 192(DX), Z13, Z13
	VPSUBQ 256(DX), Z14, Z14
	CARRY_AND_STORE(DI)
	VZEROUPPER
	RET

// The selections build an entry's sum in Z0 to Z4, difference in Z5 to Z9, and product in Z10 to Z14.

// START_SELECTION loads eight digits: their magnitudes to Z30, and their signs to K7. It sets Z31
// to 1 and the entry to the identity.
#define START_SELECTION(base) \
	VPMOVSXBQ (base), Z30; \
	VPMOVQ2M Z30, K7; \
	VPABSQ Z30, Z30; \
	VPBROADCASTQ constants<>+16(SB), Z31; \
	CLEAR(Z0, Z1, Z2); \
	CLEAR(Z3, Z4, Z5); \
	CLEAR(Z6, Z7, Z8); \
	CLEAR(Z9, Z10, Z11); \
	CLEAR(Z12, Z13, Z14); \
	VMOVDQA64 Z31, Z0; \
	VMOVDQA64 Z31, Z5

// STORE_LIMB stores one limb of the entry, negated in the lanes of K7: sum and difference swap,
// and the product is subtracted from 2p.
#define STORE_LIMB(offset, base, sum, difference, product, modulusOffset) \
	VPBLENDMQ difference, sum, K7, Z20; \
	VPBLENDMQ sum, difference, K7, Z21; \
	VPBROADCASTQ constants<>+modulusOffset(SB), Z22; \
	VPSUBQ product, Z22, K7, product; \
	VMOVDQU64 Z20, (offset+0)(base); \
	VMOVDQU64 Z21, (offset+320)(base); \
	VMOVDQU64 product, (offset+640)(base)

#define STORE_ENTRY(base) \
	STORE_LIMB(0, base, Z0, Z5, Z10, 24); \
	STORE_LIMB(64, base, Z1, Z6, Z11, 32); \
	STORE_LIMB(128, base, Z2, Z7, Z12, 32); \
	STORE_LIMB(192, base, Z3, Z8, Z13, 32); \
	STORE_LIMB(256, base, Z4, Z9, Z14, 32)

// PERMUTE copies, in the lanes of K1, the lane that Z30 names from the vector at offset.
#define PERMUTE(offset, base, l0, l1, l2, l3, l4) \
	VPERMQ (offset+0)(base), Z30, K1, l0; \
	VPERMQ (offset+64)(base), Z30, K1, l1; \
	VPERMQ (offset+128)(base), Z30, K1, l2; \
	VPERMQ (offset+192)(base), Z30, K1, l3; \
	VPERMQ (offset+256)(base), Z30, K1, l4

// func selectBaseMultiple(result *vectorEntry, rows *[maxBaseCount]*vectorEntry, laneMasks *[maxBaseCount]uint8, digit *laneDigits)
TEXT ·selectBaseMultiple(SB), NOSPLIT, $0-32
	MOVQ result+0(FP), DI
	MOVQ rows+8(FP), SI
	MOVQ laneMasks+16(FP), DX
	MOVQ digit+24(FP), AX
	START_SELECTION(AX)
	VPTESTMQ Z30, Z30, K6
	VPSUBQ Z31, Z30, Z30
	XORQ CX, CX

nextBase:
	MOVQ (SI)(CX*8), BX
	KMOVB (DX)(CX*1), K1
	KANDB K6, K1, K1
	PERMUTE(0, BX, Z0, Z1, Z2, Z3, Z4)
	PERMUTE(320, BX, Z5, Z6, Z7, Z8, Z9)
	PERMUTE(640, BX, Z10, Z11, Z12, Z13, Z14)
	INCQ CX
	CMPQ CX, $3
	JLT nextBase
	STORE_ENTRY(DI)
	VZEROUPPER
	RET

// BLEND copies the lanes of K1 from the vector at offset. The load itself is not masked, so that
// the cache does not reveal the mask.
#define BLEND(offset, base, l0, l1, l2, l3, l4) \
	LOAD(offset, base, Z20, Z21, Z22, Z23, Z24); \
	VMOVDQA64 Z20, K1, l0; \
	VMOVDQA64 Z21, K1, l1; \
	VMOVDQA64 Z22, K1, l2; \
	VMOVDQA64 Z23, K1, l3; \
	VMOVDQA64 Z24, K1, l4

// func selectPointMultiple(result *vectorAddend, multiples *[multipleCount]vectorAddend, digit *laneDigits)
TEXT ·selectPointMultiple(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ multiples+8(FP), SI
	MOVQ digit+16(FP), AX
	START_SELECTION(AX)

	// Z15 to Z19 are 2z.
	CLEAR(Z16, Z17, Z18)
	VPXORQ Z19, Z19, Z19
	VPADDQ Z31, Z31, Z15
	MOVQ $8, CX

nextMultiple:
	VPCMPEQQ Z31, Z30, K1
	VPSUBQ Z31, Z30, Z30
	BLEND(0, SI, Z0, Z1, Z2, Z3, Z4)
	BLEND(320, SI, Z5, Z6, Z7, Z8, Z9)
	BLEND(640, SI, Z10, Z11, Z12, Z13, Z14)
	BLEND(960, SI, Z15, Z16, Z17, Z18, Z19)
	ADDQ $1280, SI
	DECQ CX
	JNZ nextMultiple
	STORE_ENTRY(DI)
	VMOVDQU64 Z15, 960(DI)
	VMOVDQU64 Z16, 1024(DI)
	VMOVDQU64 Z17, 1088(DI)
	VMOVDQU64 Z18, 1152(DI)
	VMOVDQU64 Z19, 1216(DI)
	VZEROUPPER
	RET
