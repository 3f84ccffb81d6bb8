# Typed clients from the API's description

Four generators were tried on docs/openapi.yaml, and none gave a typed client. Our own tests had read it only with PyYAML and jsonschema, which forgive all of the causes.

| Generator | What stopped it | Fix |
| --- | --- | --- |
| swagger-typescript-api | Its YAML reader takes over 100 aliases of one anchor for an attack. The error's had 108 | The five commonest aliases are written out |
| orval, openapi-typescript | A `$ref` into the middle of a response, and two fields that were required but not described | The error has a schema of its own, and those fields have types |
| openapi-typescript | It reads a bare `type: object` as one with no fields, which forbade all `details` | `Details` lists them |

We weighed generating a JSON copy with no aliases. But users would try the file that the manual names, and two files can differ. The other aliases stay, since they keep the file readable.
`tests/clients` runs all three generators, compiles their output strictly, and fails on any field that has no type. It takes an invoice through real wallets with swagger-typescript-api's client.

## A draw-and-pay as a request

The description allowed `draw-and-pay` in `/v1/requests` and in calls of many, and both refused it. They now enter it by the same code as its own route.
That route answers with both halves. Doing so here would have made every answer of `/v1/requests` a union of two shapes. So the answer is the payment, as it already was when a pair is asked after, or the draw if that had failed before.
