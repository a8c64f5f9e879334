// Usage: node compile.js PROJECT_DIRECTORY OUTPUT_DIRECTORY SOURCE_FILE
// Writes the ABI and the bytecode of each contract in SOURCE_FILE to OUTPUT_DIRECTORY/NAME.json. A warning is an error.
// Imports are relative to PROJECT_DIRECTORY or to its node_modules.
import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import solc from "solc";

const [projectDirectory, outputDirectory, sourceFile] = process.argv.slice(2);

function readSource(name) {
  const path = [join(projectDirectory, name), join(projectDirectory, "node_modules", name)].find(existsSync);
  return path === undefined ? { error: `${name} is not in ${projectDirectory}` } : { contents: readFileSync(path, "utf8") };
}

const input = {
  language: "Solidity",
  sources: { [sourceFile]: { content: readSource(sourceFile).contents } },
  settings: { evmVersion: "prague", optimizer: { enabled: true, runs: 200 }, outputSelection: { [sourceFile]: { "*": ["abi", "evm.bytecode.object"] } } },
};
const { errors = [], contracts } = JSON.parse(solc.compile(JSON.stringify(input), { import: readSource }));
if (errors.length > 0) {
  console.error(errors.map((error) => error.formattedMessage).join("\n"));
  process.exit(1);
}
mkdirSync(outputDirectory, { recursive: true });
for (const [name, { abi, evm }] of Object.entries(contracts[sourceFile])) {
  writeFileSync(join(outputDirectory, `${name}.json`), JSON.stringify({ abi, bytecode: `0x${evm.bytecode.object}` }));
}
