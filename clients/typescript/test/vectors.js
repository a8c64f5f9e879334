// This module runs in Node.js and in browsers.
import { parseJson, readHandover, readMessage, readRound, VerificationError, Verifier } from "@tuvara/light-client";

/** Performs the scenarios of vectors.json, and returns each step's actual and expected result. */
export function performScenarios(text) {
  return parseJson(text).flatMap((scenario) => {
    const verifier = new Verifier(scenario.trusted_key);
    return scenario.steps.map((step) => ({ name: `${scenario.name}: ${step.name}`, actual: performStep(verifier, step), expected: step.result }));
  });
}

function performStep(verifier, { handover, round, message }) {
  try {
    if (handover) verifier.applyHandover(readHandover(handover));
    if (message) verifier.verifyMessage(readMessage(message));
    if (round && verifier.verifyRound(readRound(round)).randomness !== round.randomness) return "wrong randomness";
    return "valid";
  } catch (error) {
    if (error instanceof VerificationError) return error.code;
    throw error;
  }
}
