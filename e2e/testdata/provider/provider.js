// @ts-check
// An OpenID Connect provider for the tests. Its arguments are HQ's redirect addresses, and it prints its issuer.
// Anyone may sign on, with any password, as NAME or NAME+GROUP+GROUP.
import { once } from "node:events";
import { createServer } from "node:http";
import Provider from "oidc-provider";

const server = createServer().listen(0, "127.0.0.1");
await once(server, "listening");
const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
const issuer = `http://127.0.0.1:${port}`;

const client = {
  redirect_uris: process.argv.slice(2),
  grant_types: ["authorization_code", "urn:ietf:params:oauth:grant-type:device_code"],
};
const provider = new Provider(issuer, {
  clients: [
    { ...client, client_id: "public", token_endpoint_auth_method: "none" },
    { ...client, client_id: "confidential", client_secret: "a secret", token_endpoint_auth_method: "client_secret_post" },
  ],
  claims: { email: ["email", "email_verified"], groups: ["groups"] },
  features: { deviceFlow: { enabled: true } },
  /** @type {(context: unknown, sub: string) => object} */
  findAccount(_, sub) {
    const [name, ...groups] = sub.split("+");
    return { accountId: sub, claims: () => ({ sub, groups, email: `${name}@Kestrel.example`, email_verified: name !== "unverified" }) };
  },
});
// Its own pages name a font on the internet.
provider.use(async (/** @type {any} */ context, /** @type {() => Promise<void>} */ next) => {
  await next();
  if (typeof context.body === "string") context.body = context.body.replace(/@import url\([^)]*\);/g, "");
});
server.on("request", provider.callback());
console.log(`issuer ${issuer}`);
