// A real OpenID provider on this machine, for the tests and for trying docs/integrators/sign-on.md.
//
//   node provider.js PORT SERVER_PEM ACCOUNTS_JSON REDIRECT_URI...
//
// ACCOUNTS_JSON has each account's claims, and is read afresh each time. Any password is right, and
// any code counts as a second factor. Each start makes a new key.
import { generateKeyPairSync, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { text } from "node:stream/consumers";
import Provider from "oidc-provider";

const [port, pemFile, accountsFile, ...redirect_uris] = process.argv.slice(2);
const audience = "https://wallet.example";
const programs = ["erp", "hub"];
const claimsOf = (id) => JSON.parse(readFileSync(accountsFile, "utf8"))[id];
const key = generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" });

const provider = new Provider(`https://localhost:${port}`, {
  clients: [
    { client_id: "pledger", client_secret: "the wallet's: secret+", redirect_uris },
    ...programs.map((client_id) => ({
      client_id,
      client_secret: `${client_id}-secret`,
      grant_types: ["client_credentials"],
      response_types: [],
    })),
  ],
  jwks: { keys: [{ ...key, kid: randomUUID() }] },
  cookies: { keys: [randomUUID()] },
  pkce: { required: () => true },
  claims: { openid: ["sub", "amr"], profile: ["preferred_username", "groups"] },
  findAccount: (_context, id) =>
    claimsOf(id) && { accountId: id, claims: () => ({ sub: id, ...claimsOf(id) }) },
  extraTokenClaims: (_context, token) =>
    token.kind === "ClientCredentials" ? claimsOf(token.clientId) : undefined,
  features: {
    devInteractions: { enabled: false },
    clientCredentials: { enabled: true },
    resourceIndicators: {
      enabled: true,
      getResourceServerInfo: (_context, resource) => ({ scope: "", audience: resource, accessTokenFormat: "jwt" }),
      defaultResource: (_context, client) => (programs.includes(client.clientId) ? audience : undefined),
    },
  },
});

async function interact(request, response) {
  const { params } = await provider.interactionDetails(request, response);
  if (request.method === "GET") {
    response.setHeader("Content-Type", "text/html");
    return response.end(`<form method="post" id="provider"><input name="account">
      <input name="code" placeholder="Second factor"><button>Go on</button></form>`);
  }
  const { account, code } = Object.fromEntries(new URLSearchParams(await text(request)));
  if (!claimsOf(account)) return provider.interactionFinished(request, response, { error: "access_denied" });
  const grant = new provider.Grant({ accountId: account, clientId: params.client_id });
  grant.addOIDCScope(params.scope);
  return provider.interactionFinished(request, response, {
    login: { accountId: account, amr: code ? ["pwd", "mfa"] : ["pwd"] },
    consent: { grantId: await grant.save() },
  });
}

const pem = readFileSync(pemFile);
const serve = provider.callback();
createServer({ key: pem, cert: pem }, (request, response) => {
  if (request.url.startsWith("/interaction/")) return interact(request, response).catch(() => response.end());
  // So that one browser can play several clerks, no sign-in is remembered.
  if (request.url.startsWith("/auth?")) delete request.headers.cookie;
  return serve(request, response);
}).listen(Number(port), "127.0.0.1");
