export { LightClient, type RequestOptions } from "./client.js";
export {
  formatTrustedKey, parseJson, readHandover, readMessage, readRound,
  type Handover, type JsonObject, type SignedMessage, type SignedRound, type TrustedKey,
} from "./encoding.js";
export { StatusError, VerificationError, type ErrorCode } from "./errors.js";
export { SUCCESSION_WINDOW, Verifier, type Epoch, type Round } from "./verifier.js";
