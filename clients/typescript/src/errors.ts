/**
 * - `invalid`: a field or a signature is wrong.
 * - `untrusted_epoch`: no applied handover leads to the epoch.
 * - `expired_epoch`: the previous epoch has left the succession window.
 * - `conflict`: a correctly signed handover contradicts a trusted epoch, so a committee is compromised.
 */
export type ErrorCode = "invalid" | "untrusted_epoch" | "expired_epoch" | "conflict";

/** Data that the client does not accept. */
export class VerificationError extends Error {
  override readonly name = "VerificationError";

  constructor(readonly code: ErrorCode, message: string, options?: ErrorOptions) {
    super(message, options);
  }
}

/** A reply with a status other than 200. With 404 and 503 a later request can succeed. */
export class StatusError extends Error {
  override readonly name = "StatusError";

  constructor(readonly status: number, message: string) {
    super(message);
  }
}

export function createFieldError(field: string, value: unknown, expected: string): VerificationError {
  const description = typeof value === "string" || typeof value === "bigint" ? String(value).slice(0, 200) : `of type ${typeof value}`;
  return new VerificationError("invalid", `${field} is ${description}, expected ${expected}`);
}
