// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

// Calls of the precompiles in place save 11,500 gas over bytes.concat: journal/light-clients.md.
/* solhint-disable no-inline-assembly */

/// @title BLS signatures with keys on G1 and signatures on G2, on the precompiles of EIP-2537
/// @author The Tuvara authors
/// @notice Points are uncompressed, with 48 big-endian bytes for each coordinate: a key is x and y, and a signature is
/// x.c1, x.c0, y.c1 and y.c0. The precompiles refuse a coordinate that is not below the modulus, and a point that is not
/// on the curve or not in the subgroup, so an accepted point has one encoding. Such a refusal uses all gas of the call.
library BLS12381 {
    uint256 internal constant KEY_SIZE = 96;
    uint256 internal constant SIGNATURE_SIZE = 192;

    address private constant SHA256 = address(0x02);
    address private constant MODEXP = address(0x05);
    address private constant G1_MSM = address(0x0c);
    address private constant G2_ADD = address(0x0d);
    address private constant PAIRING_CHECK = address(0x0f);
    address private constant MAP_FP2_TO_G2 = address(0x11);

    // A precompile takes a coordinate as a high and a low word.
    uint256 private constant MODULUS_HIGH = 0x1a0111ea397fe69a4b1ba7b6434bacd7;
    uint256 private constant MODULUS_LOW = 0x64774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab;
    uint256 private constant HALF_MODULUS_HIGH = 0x0d0088f51cbff34d258dd3db21a5d66b;
    uint256 private constant HALF_MODULUS_LOW = 0xb23ba5c279c2895fb39869507b587b120f55ffff58a9ffffdcff7fffffffd555;
    uint256 private constant GENERATOR_X_HIGH = 0x17f1d3a73197d7942695638c4fa9ac0f;
    uint256 private constant GENERATOR_X_LOW = 0xc3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb;
    uint256 private constant NEGATED_GENERATOR_Y_HIGH = 0x114d1d6855d545a8aa7d76c8cf2e21f2;
    uint256 private constant NEGATED_GENERATOR_Y_LOW = 0x67816aef1db507c96655b9d5caac42364e6f38ba0ecb751bad54dcd6b939c2ca;

    bytes1 private constant COMPRESSION_FLAG = 0x80;
    bytes1 private constant SIGN_FLAG = 0x20;

    /// @notice A key does not have 96 bytes, or is the identity.
    error InvalidKey();
    /// @notice A precompile refused a point, ran out of gas, or does not exist on this chain.
    error PrecompileFailed(address precompile);

    /// @notice Reverts unless key is a point of G1 other than the identity.
    /// @param key The uncompressed point.
    function checkKey(bytes memory key) internal view {
        if (key.length != KEY_SIZE || keccak256(key) == keccak256(new bytes(KEY_SIZE))) revert InvalidKey();
        // Unlike the addition, the multiplication checks the subgroup.
        uint256[5] memory input;
        (input[0], input[1], input[2], input[3]) = _padKey(key);
        input[4] = 1;
        uint256 pointer;
        assembly ("memory-safe") {
            pointer := input
        }
        _callPrecompile(G1_MSM, pointer, 160, pointer, 128);
    }

    /// @notice Reports whether signature is the signature of message. It reverts if that is not a point of G2.
    /// @param key A key that checkKey has accepted. Under it, the identity is the signature of no message.
    /// @param message The signed bytes.
    /// @param signature SIGNATURE_SIZE bytes.
    /// @return Whether e(key, H(message)) = e(G, signature).
    function isSignature(bytes memory key, bytes memory message, bytes calldata signature) internal view returns (bool) {
        // Two pairs, each of 4 words for G1 and 8 for G2.
        uint256[24] memory input;
        (input[0], input[1], input[2], input[3]) = _padKey(key);
        (input[12], input[13], input[14], input[15]) = (GENERATOR_X_HIGH, GENERATOR_X_LOW, NEGATED_GENERATOR_Y_HIGH, NEGATED_GENERATOR_Y_LOW);
        uint256 pointer;
        assembly ("memory-safe") {
            pointer := input
            // The precompiles take c0 before c1.
            calldatacopy(add(input, 528), add(signature.offset, 48), 48)
            calldatacopy(add(input, 592), signature.offset, 48)
            calldatacopy(add(input, 656), add(signature.offset, 144), 48)
            calldatacopy(add(input, 720), add(signature.offset, 96), 48)
        }
        _hashToG2(message, pointer + 128);
        _callPrecompile(PAIRING_CHECK, pointer, 768, pointer, 32);
        return input[0] == 1;
    }

    /// @notice Returns the compressed form, which a handover signs.
    /// @param key A key that checkKey has accepted.
    /// @return compressed 48 bytes.
    function compressKey(bytes calldata key) internal pure returns (bytes memory compressed) {
        compressed = key[:48];
        compressed[0] |= _computeFlags(key[48:]);
    }

    /// @notice Returns the compressed form, whose hash is a round's randomness.
    /// @param signature A signature that isSignature has accepted.
    /// @return compressed 96 bytes.
    function compressSignature(bytes calldata signature) internal pure returns (bytes memory compressed) {
        compressed = signature[:96];
        bool isImaginaryPartZero = bytes16(signature[96:]) == 0 && bytes32(signature[112:]) == 0;
        compressed[0] |= _computeFlags(isImaginaryPartZero ? signature[144:] : signature[96:144]);
    }

    function _computeFlags(bytes calldata y) private pure returns (bytes1) {
        uint256 high = uint128(bytes16(y));
        bool isLarger = high == HALF_MODULUS_HIGH ? uint256(bytes32(y[16:])) > HALF_MODULUS_LOW : high > HALF_MODULUS_HIGH;
        return isLarger ? COMPRESSION_FLAG | SIGN_FLAG : COMPRESSION_FLAG;
    }

    function _padKey(bytes memory key) private pure returns (uint256 xHigh, uint256 xLow, uint256 yHigh, uint256 yLow) {
        assembly ("memory-safe") {
            xHigh := shr(128, mload(add(key, 32)))
            xLow := mload(add(key, 48))
            yHigh := shr(128, mload(add(key, 80)))
            yLow := mload(add(key, 96))
        }
    }

    // RFC 9380's hash_to_curve, into 8 words at output. The map clears the cofactor, which is linear, so the sum needs no further step.
    function _hashToG2(bytes memory message, uint256 output) private view {
        // Two points of 8 words. The second one's words first hold the 4 field elements.
        uint256 points = _allocate(512);
        uint256 elements = points + 256;
        _expandMessage(message, elements);
        // Each element is reduced by raising it to the power 1, modulo the field's modulus.
        uint256[8] memory power = [64, 32, 64, 0, 0, 1, MODULUS_HIGH, MODULUS_LOW];
        for (uint256 element = elements; element < elements + 256; element += 64) {
            uint256 pointer;
            assembly ("memory-safe") {
                pointer := power
                mcopy(add(power, 96), element, 64)
            }
            _callPrecompile(MODEXP, pointer, 256, element, 64);
        }
        _callPrecompile(MAP_FP2_TO_G2, elements, 128, points, 256);
        _callPrecompile(MAP_FP2_TO_G2, elements + 128, 128, elements, 256);
        _callPrecompile(G2_ADD, points, 512, output, 256);
    }

    // RFC 9380's expand_message_xmd, into 8 words at output.
    function _expandMessage(bytes memory message, uint256 output) private view {
        // The ciphersuite and its length.
        bytes memory domain = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_\x2b";
        bytes32 seed = sha256(abi.encodePacked(bytes32(0), bytes32(0), message, uint16(256), uint8(0), domain));
        bytes memory input = abi.encodePacked(seed, uint8(1), domain);
        for (uint256 index = 0; index < 8; ++index) {
            uint256 pointer;
            uint256 word;
            assembly ("memory-safe") {
                pointer := add(input, 32)
                word := add(output, shl(5, index))
            }
            _callPrecompile(SHA256, pointer, input.length, word, 32);
            assembly ("memory-safe") {
                mstore(pointer, xor(seed, mload(word)))
                mstore8(add(pointer, 32), add(index, 2))
            }
        }
    }

    function _allocate(uint256 size) private pure returns (uint256 pointer) {
        assembly ("memory-safe") {
            pointer := mload(0x40)
            mstore(0x40, add(pointer, size))
        }
    }

    // A call to an address without a precompile succeeds with an empty output.
    function _callPrecompile(address precompile, uint256 input, uint256 inputSize, uint256 output, uint256 outputSize) private view {
        bool hasSucceeded;
        assembly ("memory-safe") {
            hasSucceeded := staticcall(gas(), precompile, input, inputSize, output, outputSize)
            hasSucceeded := and(hasSucceeded, eq(returndatasize(), outputSize))
        }
        if (!hasSucceeded) revert PrecompileFailed(precompile);
    }
}
