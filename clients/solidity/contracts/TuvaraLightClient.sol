// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {BLS12381} from "./BLS12381.sol";

/// @title The trusted epochs of one Tuvara chain
/// @author The Tuvara authors
/// @notice Follows the handovers from one trusted key, and verifies rounds and messages. It has no owner, and a trusted
/// epoch never changes. `tuvara calldata` makes the arguments.
/// @dev A proof begins with the signer's uncompressed group key and signature. Call data is cheaper than storage, so the
/// contract stores only the key's hash.
contract TuvaraLightClient {
    /// @notice start and period are nanoseconds, and zero in the first epoch. A period of 2^64-1 means chain-paced.
    /// sequence is the number of epochs that were added before this one.
    struct Epoch {
        bytes32 keyHash;
        bytes32 ceremonyId;
        uint64 start;
        uint64 period;
        uint64 sequence;
    }

    /// @notice How many of the most recently added epochs can add a successor. It exceeds 1 because an epoch can have two
    /// successors. It is finite so that an old committee, whose stake is gone, cannot deceive a current contract.
    uint64 public constant SUCCESSION_WINDOW = 16;
    uint256 private constant SIGNATURE_END = BLS12381.KEY_SIZE + BLS12381.SIGNATURE_SIZE;

    /// @notice The trusted epochs. Any other has a keyHash of zero.
    mapping(uint64 epoch => Epoch) public epochs;
    /// @notice The highest trusted epoch.
    uint64 public latestEpoch;
    uint64 private _epochCount;

    /// @notice An epoch became trusted.
    /// @param epoch Its number.
    /// @param groupKey Its uncompressed key.
    event EpochAdded(uint64 indexed epoch, bytes groupKey);

    /// @notice A field or the signature is wrong.
    error InvalidProof();
    /// @notice No applied handover leads to the epoch.
    error UntrustedEpoch(uint64 epoch);
    /// @notice The epoch has left the succession window.
    error ExpiredEpoch(uint64 epoch);
    /// @notice A correctly signed handover contradicts the trusted epoch, so a committee is compromised.
    error ConflictingHandover(uint64 epoch);

    /// @notice Trusts the first epoch.
    /// @param epoch Its number.
    /// @param ceremonyId Its ceremony ID, or zero if that is unknown.
    /// @param groupKey Its uncompressed key.
    constructor(uint64 epoch, bytes32 ceremonyId, bytes memory groupKey) {
        BLS12381.checkKey(groupKey);
        _addEpoch(epoch, Epoch(keccak256(groupKey), ceremonyId, 0, 0, 0), groupKey);
    }

    /// @notice Verifies a handover, and then trusts its epoch. Anyone may call it. A valid handover to an epoch that is
    /// already trusted changes nothing, so that relayers can compete.
    /// @param previousEpoch The trusted epoch that signed.
    /// @param epoch Its successor.
    /// @param ceremonyId The successor's ceremony ID.
    /// @param start The successor's start.
    /// @param period The successor's beacon period.
    /// @param proof The previous key, the signature, and the successor's key.
    function applyHandover(uint64 previousEpoch, uint64 epoch, bytes32 ceremonyId, uint64 start, uint64 period, bytes calldata proof) external {
        if (proof.length != SIGNATURE_END + BLS12381.KEY_SIZE) revert InvalidProof();
        bytes calldata groupKey = proof[SIGNATURE_END:];
        _checkSignature(previousEpoch, abi.encodePacked("tuvara/handover/v1\x00", epoch, ceremonyId, BLS12381.compressKey(groupKey), start, period), proof);
        // The signature covers only the sign of y. Without this check a relayer could store another y.
        BLS12381.checkKey(groupKey);
        _addSuccessor(previousEpoch, epoch, Epoch(keccak256(groupKey), ceremonyId, start, period, _epochCount), groupKey);
    }

    /// @notice Verifies a round, or reverts. Fix epoch and round before the round is public: a caller that may select them
    /// selects the randomness.
    /// @param epoch A trusted epoch.
    /// @param round The round, from 1.
    /// @param proof The epoch's key and the signature.
    /// @return randomness The SHA-256 of the compressed signature, as in the API. A round has only one.
    function verifyRound(uint64 epoch, uint64 round, bytes calldata proof) external view returns (bytes32 randomness) {
        if (proof.length != SIGNATURE_END || round == 0) revert InvalidProof();
        _checkSignature(epoch, abi.encodePacked(sha256(abi.encodePacked(round))), proof);
        return sha256(BLS12381.compressSignature(proof[BLS12381.KEY_SIZE:]));
    }

    /// @notice Verifies a message, or reverts. The caller records which epochs and indexes it has used.
    /// @dev If the first epoch has no ceremony ID, the signature authenticates the proof's: a group key belongs to one
    /// ceremony, and its honest members sign no other ID.
    /// @param epoch A trusted epoch.
    /// @param index The message's index.
    /// @param messageHash The SHA-256 of the message.
    /// @param proof The epoch's key, the signature, and the ceremony ID.
    function verifyMessage(uint64 epoch, uint64 index, bytes32 messageHash, bytes calldata proof) external view {
        if (proof.length != SIGNATURE_END + 32) revert InvalidProof();
        bytes32 ceremonyId = bytes32(proof[SIGNATURE_END:]);
        bytes32 trustedId = epochs[epoch].ceremonyId;
        if (trustedId != 0 && ceremonyId != trustedId) revert InvalidProof();
        _checkSignature(epoch, abi.encodePacked("tuvara/message/v1\x00", ceremonyId, index, messageHash), proof);
    }

    function _checkSignature(uint64 signer, bytes memory message, bytes calldata proof) private view {
        bytes32 keyHash = epochs[signer].keyHash;
        if (keyHash == 0) revert UntrustedEpoch(signer);
        bytes memory groupKey = proof[:BLS12381.KEY_SIZE];
        if (keccak256(groupKey) != keyHash) revert InvalidProof();
        if (!BLS12381.isSignature(groupKey, message, proof[BLS12381.KEY_SIZE:SIGNATURE_END])) revert InvalidProof();
    }

    function _addSuccessor(uint64 previousEpoch, uint64 epoch, Epoch memory next, bytes calldata groupKey) private {
        if (epoch <= previousEpoch) revert InvalidProof();
        Epoch storage existing = epochs[epoch];
        if (existing.keyHash != 0) {
            next.sequence = existing.sequence;
            if (keccak256(abi.encode(existing)) == keccak256(abi.encode(next))) return;
        }
        if (_epochCount - epochs[previousEpoch].sequence > SUCCESSION_WINDOW) revert ExpiredEpoch(previousEpoch);
        if (existing.keyHash != 0) revert ConflictingHandover(epoch);
        _addEpoch(epoch, next, groupKey);
    }

    function _addEpoch(uint64 epoch, Epoch memory trusted, bytes memory groupKey) private {
        epochs[epoch] = trusted;
        ++_epochCount;
        if (epoch > latestEpoch) latestEpoch = epoch;
        emit EpochAdded(epoch, groupKey);
    }
}
