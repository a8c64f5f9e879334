// Runs modules in Chromium. The page has an origin of its own, so its requests to other servers are cross-origin.
import { execSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { chromium } from "playwright-core";

/** Serves handler on loopback until the test ends, and returns the URL. */
export async function startServer(testContext, handler) {
  const server = createServer(handler).listen(0, "127.0.0.1");
  await once(server, "listening");
  testContext.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

/** Opens a page that can import the files of directory, and the client from packagePath within it. */
export async function openPage(testContext, directory, packagePath) {
  const imports = { "@tuvara/light-client": `${packagePath}/dist/index.js`, "@noble/": "/node_modules/@noble/" };
  const origin = await startServer(testContext, async (request, response) => {
    const { pathname } = new URL(request.url, origin);
    if (pathname === "/") {
      response.setHeader("Content-Type", "text/html").end(`<!doctype html><script type="importmap">${JSON.stringify({ imports })}</script>`);
      return;
    }
    const content = await readFile(join(directory, pathname)).catch(() => undefined);
    response.writeHead(content === undefined ? 404 : 200, { "Content-Type": "text/javascript" }).end(content);
  });
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim(),
    // Chromium does not start as root with its sandbox.
    chromiumSandbox: process.getuid?.() !== 0,
    args: ["--disable-quic"],
  });
  testContext.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(origin);
  return page;
}
