// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

/// @title BLS signatures with keys on G1 and signatures on G2, on the precompiles of EIP-2537
/// @author The Tuvara authors
/// @notice Points are uncompressed, with 48 big-endian bytes for each coordinate: a key is x and y, and a signature is
/// x.c1, x.c0, y.c1 and y.c0. The precompiles refuse a coordinate that is not below the modulus, and a point that is not
/// on the curve or not in the subgroup, so an accepted point has one encoding. Such a refusal uses all gas of the call.
library BLS12381 {
    uint256 internal constant KEY_SIZE = 96;
    uint256 internal constant SIGNATURE_SIZE = 192;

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
        _callPrecompile(G1_MSM, abi.encodePacked(_padKey(key), uint256(1)), 128);
    }

    /// @notice Reports whether signature is the signature of message. It reverts if that is not a point of G2.
    /// @param key A key that checkKey has accepted. Under it, the identity is the signature of no message.
    /// @param message The signed bytes.
    /// @param signature SIGNATURE_SIZE bytes.
    /// @return Whether e(key, H(message)) = e(G, signature).
    function isSignature(bytes memory key, bytes memory message, bytes calldata signature) internal view returns (bool) {
        bytes memory firstPair = bytes.concat(_padKey(key), _hashToG2(message));
        bytes memory secondPair = bytes.concat(
            abi.encode(GENERATOR_X_HIGH, GENERATOR_X_LOW, NEGATED_GENERATOR_Y_HIGH, NEGATED_GENERATOR_Y_LOW),
            _padExtensionElement(signature[:96]),
            _padExtensionElement(signature[96:])
        );
        return uint256(bytes32(_callPrecompile(PAIRING_CHECK, bytes.concat(firstPair, secondPair), 32))) == 1;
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

    function _padKey(bytes memory key) private pure returns (bytes memory) {
        (bytes32 first, bytes32 second, bytes32 third) = abi.decode(key, (bytes32, bytes32, bytes32));
        return abi.encodePacked(bytes16(0), first, bytes16(second), bytes16(0), bytes16(second << 128), third);
    }

    // The precompiles take c0 before c1.
    function _padExtensionElement(bytes calldata element) private pure returns (bytes memory) {
        return abi.encodePacked(bytes16(0), element[48:], bytes16(0), element[:48]);
    }

    // RFC 9380's hash_to_curve. The map clears the cofactor, which is linear, so the sum needs no further step.
    function _hashToG2(bytes memory message) private view returns (bytes memory) {
        // The ciphersuite and its length.
        bytes memory domain = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_\x2b";
        bytes32 seed = sha256(abi.encodePacked(bytes32(0), bytes32(0), message, uint16(256), uint8(0), domain));
        bytes[4] memory elements;
        bytes32 low;
        for (uint8 index = 0; index < 4; ++index) {
            bytes32 high = sha256(abi.encodePacked(seed ^ low, 2 * index + 1, domain));
            low = sha256(abi.encodePacked(seed ^ high, 2 * index + 2, domain));
            elements[index] = _reduce(high, low);
        }
        bytes memory first = _callPrecompile(MAP_FP2_TO_G2, bytes.concat(elements[0], elements[1]), 256);
        bytes memory second = _callPrecompile(MAP_FP2_TO_G2, bytes.concat(elements[2], elements[3]), 256);
        return _callPrecompile(G2_ADD, bytes.concat(first, second), 256);
    }

    // Raises a 64-byte number to the power 1, modulo the field's modulus.
    function _reduce(bytes32 high, bytes32 low) private view returns (bytes memory) {
        return _callPrecompile(MODEXP, abi.encode(64, 32, 64, high, low, 1, MODULUS_HIGH, MODULUS_LOW), 64);
    }

    // A call to an address without a precompile succeeds with an empty output.
    function _callPrecompile(address precompile, bytes memory input, uint256 outputSize) private view returns (bytes memory) {
        (bool hasSucceeded, bytes memory output) = precompile.staticcall(input);
        if (!hasSucceeded || output.length != outputSize) revert PrecompileFailed(precompile);
        return output;
    }
}
