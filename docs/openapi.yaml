openapi: 3.1.0
info:
  title: pledger wallet
  version: "1"
  description: |
    One party's wallet, as its clerks and programs see it. docs/integrators/api.md is the guide,
    and docs/errors.md has each error's remedy.
    `x-role` is the role that an operation needs: `anyone` needs no credentials, and `any-clerk`
    needs no role. `enter`, `approve` and `settle` include `view`.
    Operations with the tag `hosted` exist only at a hosted member's address. Those with `host` are at
    the host's own domain, and `operator` means the token in its operator.toml.
servers:
  - url: https://localhost:8443
security:
  - token: []

paths:
  /v1/requests:
    post:
      operationId: enterRequest
      x-role: enter
      summary: Enter a request. Sending it again is safe, and gives the same request.
      description: >
        A `draw-and-pay` is entered as by `/v1/draw-and-pay`. Its answer is its `pay`, which has `pair`, or
        else the `draw` that had already failed under that `ref`.
      parameters:
        - $ref: "#/components/parameters/wait"
      requestBody:
        required: true
        content:
          application/json:
            examples:
              SetTerms: {$ref: "#/components/examples/SetTerms"}
              Grant: {$ref: "#/components/examples/Grant"}
              Payback: {$ref: "#/components/examples/Payback"}
              Repay: {$ref: "#/components/examples/Repay"}
              RepayTooMuch: {$ref: "#/components/examples/RepayTooMuch"}
              Draw: {$ref: "#/components/examples/Draw"}
              DrawAnotherAmount: {$ref: "#/components/examples/DrawAnotherAmount"}
              Pay: {$ref: "#/components/examples/Pay"}
              LargeDraw: {$ref: "#/components/examples/LargeDraw"}
            schema: &entry-of-a-request
              allOf: [{$ref: "#/components/schemas/Content"}]
              properties:
                different: &different
                  type: boolean
                  description: >
                    States that this is a new request, though another has the same content and a `ref` that
                    is nearly the same, as `417` and `INV-000417` are. Without it, such a call gets `lookalike`.
                    For a pledge or a listing, any content counts as the same.
                try_again:
                  type: boolean
                  description: >
                    Asks afresh under the same `ref`, with any content, after a refusal or a rejection,
                    or where `undone.may_try_again` or `may_repay_again` is true.
                after_receipt: &after-receipt
                  type: integer
                  description: >
                    With `try_again`, the `receipt.position` of the answer to replace. A later answer
                    stands, so the call may be sent any number of times. A wallet that has not read
                    that far catches up first.
      responses:
        "200":
          description: The request is final.
          content: &entered
            application/json:
              examples:
                SetTermsReply: {$ref: "#/components/examples/SetTermsReply"}
                GrantReply: {$ref: "#/components/examples/GrantReply"}
                PaybackReply: {$ref: "#/components/examples/PaybackReply"}
                RepayReply: {$ref: "#/components/examples/RepayReply"}
                RepayTooMuchReply: {$ref: "#/components/examples/RepayTooMuchReply"}
                DrawReply: {$ref: "#/components/examples/DrawReply"}
                PayReply: {$ref: "#/components/examples/PayReply"}
                LargeDrawReply: {$ref: "#/components/examples/LargeDrawReply"}
              schema: &entered-request
                allOf: [{$ref: "#/components/schemas/Request"}]
                required: [repeat]
                properties:
                  repeat: {type: boolean, description: It had been entered before.}
                unevaluatedProperties: false
        "202":
          description: The request is pending or awaits approval. Only the wallet's disk has it.
          content: *entered
        default: &error {$ref: "#/components/responses/Error"}
    get:
      operationId: showRequest
      x-role: view
      summary: Ask after a request.
      description: >
        An `accept` or a `return` is answered with its own last attempt. If the payment has had only
        the other of the two, the answer is `conflict`, with that one as `error.request`.
        A reference that has been tried more than once also has `tries`.
      parameters:
        - {name: operation, in: query, required: true, schema: {anyOf: [{$ref: "#/components/schemas/Operation"}, {const: draw-and-pay}]}}
        - {name: ref, in: query, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: The request as it stands.
          content:
            application/json:
              examples:
                LookUp: {$ref: "#/components/examples/LookUp"}
                LookUpAfterAReturn: {$ref: "#/components/examples/LookUpAfterAReturn"}
              schema: {$ref: "#/components/schemas/Request"}
        default: {$ref: "#/components/responses/Error"}
  /v1/requests/many:
    post:
      operationId: enterRequests
      x-role: enter
      summary: Enter many requests in order, and get each answer as it comes.
      description: >
        Each is entered and answered as by a call of its own, so an error in one stops no other.
        If the reply breaks off, send those again that have no final answer.
      parameters:
        - $ref: "#/components/parameters/wait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [requests]
              properties:
                requests: {type: array, minItems: 1, maxItems: 1000, items: *entry-of-a-request}
      responses:
        "200":
          description: One line of JSON for each request. The schema is that of a line.
          content:
            application/x-ndjson:
              schema:
                required: [index, status, body]
                properties:
                  index: {type: integer, description: "Its place in `requests`, from 0."}
                  status: {type: integer, description: The HTTP status that it would have had alone.}
                  body:
                    anyOf:
                      - *entered-request
                      - $ref: "#/components/schemas/ErrorAnswer"
                additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/requests/pending:
    get:
      operationId: listPending
      x-role: view
      summary: The requests that wait for the ledger.
      parameters:
        - $ref: "#/components/parameters/limit"
        - &order {name: order, in: query, schema: {enum: [oldest, newest], default: oldest}}
        - &after {name: after, in: query, description: The last page's `next_after`., schema: {type: integer}}
        - &search
          name: search
          in: query
          description: Part of a reference, a clerk's name or a counterparty's name, read as a `ref` is.
          schema: {type: string}
        - &by_clerk
          name: clerk
          in: query
          description: The whole name of who entered, approved or rejected it.
          schema: {type: string}
        - &counterparty {name: counterparty, in: query, description: A member's whole name., schema: {type: string}}
        - &operation {name: operation, in: query, schema: {$ref: "#/components/schemas/Operation"}}
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/until"
      responses:
        "200": {$ref: "#/components/responses/Requests"}
        default: {$ref: "#/components/responses/Error"}
  /v1/members:
    get:
      operationId: listMembers
      x-role: view
      summary: The consortium's members.
      description: Above 4,096 members, an exporter's own wallet knows only the banks and itself.
      parameters:
        - {name: limit, in: query, description: "Without it, the list is whole.", schema: {type: integer, minimum: 1, maximum: 1000}}
        - *after
        - {name: search, in: query, description: "Part of a name, in any case.", schema: {type: string}}
        - {name: role, in: query, schema: {enum: [bank, exporter]}}
      responses:
        "200":
          description: In order of admission.
          content:
            application/json:
              schema:
                required: [members, next_after]
                properties:
                  next_after: {type: [integer, "null"]}
                  members: {type: array, items: {$ref: "#/components/schemas/Member"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/approvals:
    get:
      operationId: listApprovals
      x-role: view
      summary: The requests that wait for a second clerk.
      parameters:
        - $ref: "#/components/parameters/limit"
        - *order
        - *after
        - *search
        - *by_clerk
        - *counterparty
        - *operation
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/until"
      responses:
        "200": {$ref: "#/components/responses/Requests"}
        default: {$ref: "#/components/responses/Error"}
  /v1/approvals/approve:
    post:
      operationId: approve
      x-role: approve
      summary: Approve other clerks' requests, all or none, by restating their content.
      description: >
        The answer is `lookalike` if another copy of the wallet has entered the same content under nearly
        the same `ref`, unless that request is restated with `different`.
      requestBody: {$ref: "#/components/requestBodies/Restated"}
      responses:
        "200": &done {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/approvals/reject:
    post:
      operationId: reject
      x-role: view
      summary: Reject requests. Without the role `approve`, only one's own.
      description: >
        If any does not await approval, none is rejected. The ledger may still take an earlier approval
        or another copy's request first. If it does so for all, the answer is `not_awaiting_approval`.
      requestBody: {$ref: "#/components/requestBodies/Restated"}
      responses: &declined
        "200":
          description: The ledger holds the rejections, so they are final.
          content: &rejected
            application/json:
              schema:
                required: [final, not_rejected]
                properties:
                  final: {type: boolean}
                  not_rejected:
                    description: Those that got another outcome first.
                    type: array
                    items: {$ref: "#/components/schemas/Request"}
        "202":
          description: They are saved, and pending until the ledger has answered.
          content: *rejected
        default: {$ref: "#/components/responses/Error"}
  /v1/approvals/withdraw:
    post:
      operationId: withdraw
      x-role: view
      summary: Withdraw one's own requests, as a rejection does. Another clerk's is `forbidden`.
      requestBody: {$ref: "#/components/requestBodies/Restated"}
      responses: *declined
  /v1/consents:
    get:
      operationId: listChanges
      x-role: approve
      summary: The administrators' changes that were refused with `needs_consent`.
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                required: [changes]
                properties:
                  changes:
                    type: array
                    items: &change
                      required: [administrator, change]
                      properties: {administrator: {type: string}, change: {type: string}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: consent
      x-role: approve
      summary: Consent to a change by restating it. The administrator may then make it once, within a day.
      requestBody: {required: true, content: {application/json: {schema: *change}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/consents/decline:
    post:
      operationId: decline
      x-role: approve
      summary: Decline a change, or take back an unused consent. The administrator's next try is told so.
      requestBody: {required: true, content: {application/json: {schema: *change}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/policy:
    get:
      operationId: showPolicy
      x-role: any-clerk
      summary: When a second clerk must approve.
      responses:
        "200":
          description: The policy.
          content: &policy
            application/json:
              examples:
                SetPolicy: {$ref: "#/components/examples/SetPolicy"}
                SetPolicyReply: {$ref: "#/components/examples/SetPolicyReply"}
              schema:
                required: [approval_above]
                properties:
                  approval_above: {anyOf: [{$ref: "#/components/schemas/Amount"}, {type: "null"}]}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setPolicy
      x-role: administer
      summary: Set it. Requests that already await approval go on waiting.
      requestBody: {required: true, content: *policy}
      responses:
        "200": {description: The new policy., content: *policy}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}

  /v1/balances:
    get:
      operationId: showBalances
      x-role: view
      summary: The balances now, or just before `until`.
      parameters:
        - $ref: "#/components/parameters/until"
      responses:
        "200":
          description: They include every answer given so far. Past ones have only the limit, drawn and cash.
          content:
            application/json:
              examples:
                PresentBalances: {$ref: "#/components/examples/PresentBalances"}
              schema:
                allOf: [{$ref: "#/components/schemas/Balances"}]
                oneOf:
                  - required: [available, in_flight, reserved_room, reserved_cash, pending,
                               awaiting_approval, frozen, ledger_reachable]
                  - required: [until, complete]
                properties:
                  until: &closed-until {type: string, description: Only if it was asked for. What is shown of the time before it never changes.}
                  complete: &complete
                    type: boolean
                    description: If false, the time that was asked for has not come, and `until` is where this stops.
                  available:
                    $ref: "#/components/schemas/Amount"
                    description: The largest draw that would be covered now. Zero while the party is suspended, retired or locked, or the pool is frozen.
                  in_flight:
                    $ref: "#/components/schemas/Amount"
                    description: The sum of the pending requests that are covered.
                  reserved_room:
                    $ref: "#/components/schemas/Amount"
                    description: Kept from draws and grants, because a bank has cut it from the unused part of its line, or it is to be returned.
                  reserved_cash:
                    $ref: "#/components/schemas/Amount"
                    description: The cash of payments that this bank has not decided.
                  pending: &count {type: integer, minimum: 0}
                  awaiting_approval: {type: integer, minimum: 0}
                  frozen: {type: boolean}
                  ledger_reachable: {type: boolean, description: A quorum of validators answers.}
                unevaluatedProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/balances/series:
    get:
      operationId: showSeries
      x-role: view
      summary: The balances at evenly spaced times, starting no earlier than the first entry.
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/until"
        - {name: points, in: query, schema: {type: integer, minimum: 2, maximum: 200, default: 60}}
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                required: [points]
                properties:
                  points:
                    type: array
                    items:
                      allOf: [{$ref: "#/components/schemas/Balances"}]
                      required: [time]
                      properties:
                        time: &time {type: string, format: date-time}
        default: {$ref: "#/components/responses/Error"}
  /v1/history:
    get:
      operationId: showHistory
      x-role: view
      summary: Search the history, newest first.
      parameters: &history-search
        - *search
        - *by_clerk
        - *counterparty
        - *operation
        - {name: status, in: query, schema: {enum: [committed, refused, rejected]}}
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/limit"
        - {name: before, in: query, description: The last page's `next_before`., schema: {type: integer, minimum: 0}}
        - {name: after, in: query, description: Only entries after the one with this `event_id` or `sequence`., schema: {type: [string, integer]}}
        - name: by
          in: query
          description: >-
            The requests of one receipt take effect together, and the ledger may list them in any order.
            With `receipt`, each entry's `balances` are those after its whole receipt, and `for_you` says
            when each request was entered. With `entry` they are a running sum in the ledger's order.
          schema: {enum: [entry, receipt], default: entry}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              examples:
                LatestDraw: {$ref: "#/components/examples/LatestDraw"}
              schema:
                required: [entries, for_you, next_before]
                properties:
                  entries: &entries {type: array, items: {$ref: "#/components/schemas/Entry"}}
                  for_you:
                    description: By `sequence`, what the party's own acceptances among them mean for the caller, and which entries are halves of a draw-and-pay.
                    additionalProperties:
                      properties:
                        wire: {$ref: "#/components/schemas/Wire"}
                        undone: {$ref: "#/components/schemas/Undone"}
                        pair: {$ref: "#/components/schemas/Pair"}
                        status: {enum: [refused, rejected], description: "With `reason`, that of the draw for which a payment was withdrawn."}
                        reason: {$ref: "#/components/schemas/Reason"}
                        entered_at: {type: string}
                        tried_again: {const: true, description: The request has had a later attempt.}
                  next_before: {type: [integer, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/history/last-known:
    get:
      operationId: showLastKnown
      x-role: view
      summary: The history as of the wallet's last seal, which needs no ledger. The newest entry has the balances.
      description: A wallet that has restarted must first catch up.
      parameters: *history-search
      responses:
        "200":
          description: One page. It may lack what has committed since, and even answers that this wallet gave.
          content:
            application/json:
              schema:
                required: [as_of, entries, next_before]
                properties:
                  as_of: {required: [seal, time], properties: {seal: {type: integer, minimum: 0}, time: {type: string}}}
                  entries: *entries
                  next_before: {type: [integer, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: streamEvents
      x-role: view
      summary: Every entry of the history, in order, and then each new one.
      parameters:
        - {name: after, in: query, description: The `event_id` or `sequence` of the last entry already seen., schema: {type: [string, integer]}}
        - {name: Last-Event-ID, in: header, description: Overrides `after`., schema: {type: [string, integer]}}
      responses:
        "200":
          description: Server-sent events. Each one's data is an Entry, and its id the `event_id`.
          content:
            text/event-stream:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/statement:
    get:
      operationId: showStatement
      x-role: view
      summary: What committed in a period. `opening` plus each entry's `change` is `closing`.
      description: The file is named for the party, and the first and last day in UTC.
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/until"
        - {name: format, in: query, schema: {enum: [json, csv], default: json}}
      responses:
        "200":
          description: The entries are oldest first.
          content:
            application/json:
              schema:
                required: [from, until, complete, opening, entries, closing]
                properties:
                  from: {type: string, format: date-time}
                  until: {type: string, format: date-time}
                  complete: *complete
                  opening: {$ref: "#/components/schemas/Balances"}
                  entries: *entries
                  closing: {$ref: "#/components/schemas/Balances"}
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/lines:
    get:
      operationId: listLines
      x-role: view
      summary: The lines that the party gives as a bank, with their totals, and those that it has.
      parameters:
        - &format {name: format, in: query, schema: {enum: [json, csv], default: json}}
        - $ref: "#/components/parameters/until"
        - &as-of
          name: as_of
          in: query
          description: In place of `until`. A time that is still to come gives what will be then if nothing more is entered.
          schema: {type: string}
        - {name: search, in: query, description: "This and the rest choose among `lines`. Text in the member's name, in any case.", schema: {type: string}}
        - name: only
          in: query
          description: Those where this is above zero, or true.
          schema: &line-measure {enum: [limit, exposure, awaiting, cut, written_off, reversing, credit, stopped]}
        - {name: order, in: query, description: "The largest first, or by name.", schema: {anyOf: [*line-measure, {enum: [name]}]}}
        - {name: limit, in: query, description: "By default, all.", schema: {type: integer, minimum: 0}}
        - {name: after, in: query, description: "The last page's `next_after`. Each page has the lines that the first chose, in their order then, with their present figures.", schema: {type: string}}
        - {name: offset, in: query, description: "How many to leave out. To read page by page use `after`, since a line's place can change.", schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: With `limit` or `order` they go by name, and otherwise by the members' admission.
          content:
            application/json:
              examples:
                BorrowersLines: {$ref: "#/components/examples/BorrowersLines"}
              schema:
                required: [lines, totals, borrowed]
                properties:
                  lines: {type: array, items: {$ref: "#/components/schemas/Line"}}
                  totals: {$ref: "#/components/schemas/LineAmounts", description: "Of all that it lends, chosen or not."}
                  borrowed: {type: array, items: {$ref: "#/components/schemas/Line"}}
                  count: {type: integer, description: "With `limit`, how many were chosen."}
                  next_after: {type: [string, "null"]}
                  until: *closed-until
                  complete: *complete
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/lines/statement:
    get:
      operationId: showLineStatement
      x-role: view
      summary: What happened on one line in a period, and what it cost. Periods add up exactly.
      parameters:
        - {name: member, in: query, required: true, schema: {type: string}}
        - &sides {name: side, in: query, description: "By default, `lent` for a bank. Only CSV has `both`, with what is lent first.", schema: {enum: [lent, borrowed, both]}}
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/until"
        - *format
      responses:
        "200":
          description: The entries are oldest first. The borrower has the same, but for write-offs.
          content:
            application/json:
              schema:
                required: [member, from, until, complete, opening, entries, charged, paid, closing]
                properties:
                  member: {type: string}
                  from: {type: string, format: date-time}
                  until: {type: string, format: date-time}
                  complete: *complete
                  opening: {$ref: "#/components/schemas/LineAmounts"}
                  entries:
                    type: array
                    items:
                      required: [time, entry, ref, id, amount, details, change, line, receipt]
                      properties:
                        time: {type: string, format: date-time}
                        entry: {enum: [grant, release, payment, payout, return, payback, stop, resume, cut, write-off,
                                       terms, extension, reversal, cancellation, write-back, refund, set-off, credit,
                                       repricing, opening, waiver, credit applied, credit wired back]}
                        ref: &text-or-null {type: [string, "null"]}
                        id: {type: [string, "null"], description: Of the payment or the payback.}
                        amount: {$ref: "#/components/schemas/Amount"}
                        details: {$ref: "#/components/schemas/LoanDetails"}
                        value_date: {$ref: "#/components/schemas/Date", description: "If it moved money, or undoes an entry that did."}
                        change: {$ref: "#/components/schemas/Amount", description: "To `paid_out` less `set_off`."}
                        line: {$ref: "#/components/schemas/LineAmounts", description: After it.}
                        receipt: {$ref: "#/components/schemas/Receipt"}
                  charged: &charges
                    required: [interest, fees]
                    properties:
                      interest: {$ref: "#/components/schemas/Amount"}
                      fees: {$ref: "#/components/schemas/Amount"}
                  paid: *charges
                  waived: *charges  # If there are any. They are no part of `paid`.
                  unallotted: *charges  # The part of `paid` that is on no loan, if there is any.
                  closing: {$ref: "#/components/schemas/LineAmounts"}
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/loans:
    get:
      operationId: listLoans
      x-role: view
      summary: The accepted payments, with what is owed on each.
      parameters:
        - &side {name: side, in: query, description: "By default, `lent` for a bank.", schema: {enum: [lent, borrowed]}}
        - &line-member {name: member, in: query, description: The other side of the line., schema: {type: string}}
        - &on
          name: "on"
          in: query
          description: As they would stand on this day if nothing more were paid. What has a later value date is left out.
          schema: {$ref: "#/components/schemas/Date"}
        - $ref: "#/components/parameters/until"
        - *as-of
        - name: status
          in: query
          description: "`open` is all that have principal outstanding, and `owing` also those that owe only charges. `written_off` includes those that are so in part."
          schema: {enum: [open, overdue, owing, written_off, repaid, cancelled]}
        - {name: age, in: query, description: Open ones that are so many days overdue., schema: &age {enum: [current, 1-30, 31-60, 61-90, over-90]}}
        - {name: due_from, in: query, schema: {$ref: "#/components/schemas/Date"}}
        - {name: due_until, in: query, description: Not included., schema: {$ref: "#/components/schemas/Date"}}
        - {name: ref, in: query, description: The whole reference of the payment., schema: {type: string}}
        - {name: id, in: query, schema: {type: string}}
        - {name: limit, in: query, description: "By default, all.", schema: {type: integer, minimum: 1, maximum: 1000}}
        - {name: after, in: query, description: The last page's `next_after`., schema: {type: string}}
        - *format
      responses:
        "200":
          description: >
            They go line by line, the newest first. But with `limit` and no `ref` or `id`, for the present or a coming day,
            `open` and `overdue` ones go by their due dates. Every page then has the loans that were open at the first
            page, in their order then. One that no longer passes is left out, so a page may be short though more follow.
          content:
            application/json:
              examples:
                OpenLoans: {$ref: "#/components/examples/OpenLoans"}
              schema:
                required: [loans]
                properties:
                  loans: {type: array, items: {$ref: "#/components/schemas/Loan"}}
                  next_after: {type: [string, "null"]}
                  until: *closed-until
                  complete: *complete
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/loans/{id}:
    get:
      operationId: showLoan
      x-role: view
      summary: One loan, with all that was booked on it.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/until"
        - *as-of
      responses:
        "200":
          description: The loan as it stands.
          content:
            application/json:
              examples:
                LoanWithAnInstalment: {$ref: "#/components/examples/LoanWithAnInstalment"}
              schema:
                allOf: [{$ref: "#/components/schemas/Loan"}]
                required: [instalments, extensions]
                properties:
                  instalments:
                    type: array
                    items:
                      required: [ref, value_date, principal, interest, fees, time, undone_at]
                      properties:
                        ref: {type: [string, "null"], description: "The payback's, or null for the line's `set_off` and for what is `moved`."}
                        value_date: {$ref: "#/components/schemas/Date"}
                        principal: {$ref: "#/components/schemas/Amount"}
                        interest: {$ref: "#/components/schemas/Amount"}
                        fees: {$ref: "#/components/schemas/Amount"}
                        time: {type: string, format: date-time}
                        undone_at: {type: [string, "null"], description: When a correction took it off this loan.}
                        waived: {const: true}
                        moved: {const: true, description: "Principal that a correction took off a loan to leave room for its waiver, and put on the next. It is below zero on the first."}
                  extensions:
                    type: array
                    items: {required: [due, time], properties: {due: {$ref: "#/components/schemas/Date"}, time: {type: string, format: date-time}}}
                  repricings:
                    description: If it has any. Each replaces the earlier ones from its day on.
                    type: array
                    items:
                      required: [rate, value_date, time]
                      properties: {rate: {$ref: "#/components/schemas/Percent"}, value_date: {$ref: "#/components/schemas/Date"}, time: {type: string, format: date-time}}
                  first_rate: {$ref: "#/components/schemas/Percent", description: Only with `repricings`.}
                  opened: {const: true, description: Another system paid it out.}
        default: {$ref: "#/components/responses/Error"}
  /v1/unpaid-charges:
    get:
      operationId: listUnpaidCharges
      x-role: view
      summary: The first few loans whose principal is repaid, but that still owe interest or a fee.
      parameters: [*side, *line-member]
      responses:
        "200":
          description: They are as they stand now. `/v1/loans` has them all among the `owing`.
          content:
            application/json:
              schema:
                required: [loans, more]
                properties:
                  loans: {type: array, items: {$ref: "#/components/schemas/Loan"}}
                  more: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/ageing:
    get:
      operationId: showAgeing
      x-role: view
      summary: Outstanding principal by the days that it is overdue, and by the week in which it falls due.
      parameters:
        - *side
        - *line-member
        - *on
        - $ref: "#/components/parameters/until"
        - *as-of
        - {name: limit, in: query, description: "The most `lines`. By default, all.", schema: {type: integer, minimum: 0}}
        - *format
      responses:
        "200":
          description: The lines with the most overdue come first.
          content:
            application/json:
              schema:
                required: ["on", totals, count, lines, maturities]
                properties:
                  "on": {$ref: "#/components/schemas/Date"}
                  totals: &aged
                    required: [outstanding, overdue, ages]
                    properties:
                      member: {type: string}
                      outstanding: {$ref: "#/components/schemas/Amount"}
                      overdue: {$ref: "#/components/schemas/Amount"}
                      ages:
                        propertyNames: *age
                        additionalProperties: &tally
                          required: [outstanding, count]
                          properties: {outstanding: {$ref: "#/components/schemas/Amount"}, count: {type: integer, minimum: 0}}
                  count: {type: integer, description: Of the lines that have open loans.}
                  lines: {type: array, items: *aged}
                  maturities:
                    description: Thirteen weeks.
                    type: array
                    items:
                      allOf: [*tally]
                      required: [due_from, due_until]
                      properties: {due_from: {$ref: "#/components/schemas/Date"}, due_until: {$ref: "#/components/schemas/Date"}}
                  until: *closed-until
                  complete: *complete
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/journal:
    get:
      operationId: showJournal
      x-role: view
      summary: A period's loans in double entry, with each line's accrued interest and fees at its end.
      parameters:
        - *sides
        - *line-member
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/until"
      responses:
        "200":
          description: The rows of each `entry` balance.
          content:
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/loan-policy:
    get:
      operationId: showLoanPolicy
      x-role: any-clerk
      summary: Whether the wallet repays each later payback unasked.
      responses:
        "200":
          description: The policy.
          content: &loan-policy
            application/json:
              schema:
                required: [repay_unasked]
                properties:
                  repay_unasked: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setLoanPolicy
      x-role: administer
      summary: Set it. Turning it on needs a second clerk's consent, if there is an approver.
      requestBody: {required: true, content: *loan-policy}
      responses:
        "200": {description: The new policy., content: *loan-policy}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}
  /v1/draw-and-pay:
    post:
      operationId: drawAndPay
      x-role: enter
      summary: Draw, and pay the cash to a bank so that it pays out. Sending it again is safe.
      description: >
        It enters a `draw` and a `pay` under one `ref`, with one approval and one outcome. It fails with
        `over_line` if the line would not take the payment whatever becomes of the party's open requests.
        If that is so only when its turn comes, it is refused with `no_room`. If a draw of this `ref` and
        amount stands already, only the payment is entered.
      parameters:
        - $ref: "#/components/parameters/wait"
      requestBody:
        required: true
        content:
          application/json:
            examples:
              DrawAndPay: {$ref: "#/components/examples/DrawAndPay"}
            schema:
              required: [ref, amount, counterparty]
              properties:
                ref: {type: string}
                amount: {$ref: "#/components/schemas/Amount"}
                counterparty: {type: string}
                details: {properties: {due: {$ref: "#/components/schemas/Date"}}}
                different: *different
                try_again: {type: boolean, description: "After a return or a failed payment it pays afresh, to any bank. It draws afresh only if the earlier draw's cash is gone when its turn comes, and until then `draw` shows that earlier one. For more than an untouched draw it is refused with `no_cash`."}
                after_receipt: *after-receipt
      responses:
        "200":
          description: Both are final.
          content: &pair
            application/json:
              examples:
                DrawAndPayReply: {$ref: "#/components/examples/DrawAndPayReply"}
              schema:
                required: [status, draw, pay]
                properties:
                  status: &status-of-all {enum: [awaiting_approval, pending, final]}
                  draw: {$ref: "#/components/schemas/Entered"}
                  pay:
                    description: Null if a draw under this `ref` had already failed.
                    anyOf: [{$ref: "#/components/schemas/Entered"}, {type: "null"}]
        "202": {description: Both are saved., content: *pair}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments:
    get:
      operationId: listPayments
      x-role: view
      summary: Payments to banks, the newest first, and where each stands.
      parameters:
        - &direction
          name: direction
          in: query
          description: By default `received` at a bank, and otherwise `sent`.
          schema: {enum: [received, sent]}
        - {name: status, in: query, schema: {$ref: "#/components/schemas/PaymentStatus"}}
        - {name: member, in: query, description: The other side., schema: {type: string}}
        - name: search
          in: query
          description: Text in the reference, id or member of a payment since the ledger's format 2.
          schema: {type: string}
        - {name: before, in: query, description: The last page's `next_before`., schema: {type: string}}
        - $ref: "#/components/parameters/limit"
        - *format
      responses:
        "200":
          description: One page, which with `search` may be short though more follow. CSV has every page, and takes no `search`. Without `status` it ends with the paybacks and the set-offs. All of it is as of its start.
          content:
            application/json:
              examples:
                AwaitingPayments: {$ref: "#/components/examples/AwaitingPayments"}
              schema:
                required: [payments, awaiting, decided_by, next_before]
                properties:
                  payments: {type: array, items: {$ref: "#/components/schemas/Payment"}}
                  awaiting: {type: integer, description: How many in this direction await their bank.}
                  decided_by:
                    description: At a bank, the clerk who entered each decision, by the id of the payment.
                    additionalProperties: {type: string}
                  next_before: {type: [string, "null"]}
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/paybacks:
    get:
      operationId: listPaybacks
      x-role: view
      summary: The cash that banks paid back on the lines of the payments in this `direction`, the newest first.
      parameters:
        - *direction
        - {name: member, in: query, description: The other side., schema: {type: string}}
        - {name: search, in: query, description: Text in the reference or a name., schema: {type: string}}
        - {name: before, in: query, description: The last page's `next_before`., schema: {type: integer}}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: One page, which may be short though more follow.
          content:
            application/json:
              schema:
                required: [paybacks, next_before]
                properties:
                  next_before: {type: [integer, "null"]}
                  paybacks:
                    type: array
                    items:
                      required: [from, to, ref, amount, time]
                      properties:
                        from: {type: string}
                        to: {type: string}
                        ref: {type: [string, "null"]}
                        amount: {$ref: "#/components/schemas/Amount"}
                        time: {type: string}
                        details: {$ref: "#/components/schemas/LoanDetails", description: "Any `interest`, `fees` and `surplus` beside the amount, and its `cause` if it is no wire."}
                        reversal: {enum: [pending, done]}
                        irreversible: {const: true, description: "It is between banks, or the wallet made it from a credit, so no clerk reverses it."}
                      additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/payments/{id}:
    get:
      operationId: showPayment
      x-role: view
      summary: One payment, received or sent.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The payment as it stands.
          content:
            application/json:
              examples:
                AcceptedPayment: {$ref: "#/components/examples/AcceptedPayment"}
                AwaitingPayment: {$ref: "#/components/examples/AwaitingPayment"}
              schema: {$ref: "#/components/schemas/Payment"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments/accept:
    post:
      operationId: acceptPayments
      x-role: enter
      summary: As a bank, accept payments. Wire only those whose `wire.by` is `you`.
      description: >
        Each becomes a request for the payment's amount, so the rule on approvals applies. Sending it
        again is safe. If any is unknown, decided otherwise or over its line, none is entered. But a call
        that repeats some and has nothing new to enter is answered for each payment.
      parameters:
        - $ref: "#/components/parameters/wait"
      requestBody: &payment-ids
        required: true
        content:
          application/json:
            examples:
              Accept: {$ref: "#/components/examples/Accept"}
              Return: {$ref: "#/components/examples/Return"}
            schema:
              required: [ids]
              properties:
                ids: {type: array, minItems: 1, maxItems: 1000, uniqueItems: true, items: {type: string}}
                value_date: {$ref: "#/components/schemas/Date", description: Only for acceptances.}
                try_again: {type: boolean, description: Asks afresh where the same answer was rejected.}
                after_receipt: *after-receipt
      responses: &answered
        "200":
          description: All are final.
          content: &answers
            application/json:
              examples:
                AcceptReply: {$ref: "#/components/examples/AcceptReply"}
                ReturnReply: {$ref: "#/components/examples/ReturnReply"}
              schema:
                required: [status, requests]
                properties:
                  status: *status-of-all
                  requests: {type: array, items: {$ref: "#/components/schemas/Entered"}}
        "202": {description: All are saved., content: *answers}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments/return:
    post:
      operationId: returnPayments
      x-role: enter
      summary: As a bank, send payments back, in the same way.
      parameters:
        - $ref: "#/components/parameters/wait"
      requestBody: *payment-ids
      responses: *answered

  /v1/hub:
    get:
      operationId: showHub
      tags: [hub]
      x-role: any-clerk
      summary: Whether a bank's payment hub wires what the bank accepts.
      description: >
        docs/integrators/payment-hub.md is the guide to these operations.
      responses:
        "200":
          description: The settings.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Hub"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setHub
      tags: [hub]
      x-role: administer
      summary: Have the hub wire every acceptance that commits from now on.
      description: >
        It needs the ledger's format 4. A later change of the accounts needs an approver's consent.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/HubSettings"}
      responses:
        "200":
          description: The settings.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Hub"}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: endHub
      tags: [hub]
      x-role: administer
      summary: Have clerks wire again, with an approver's consent. The orders that exist stay the hub's.
      responses:
        "200":
          description: The settings.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Hub"}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts:
    get:
      operationId: listAccounts
      tags: [hub]
      x-role: view
      summary: The borrowers' accounts, and the changes that are proposed.
      parameters:
        - {name: member, in: query, schema: {type: string}}
        - {name: status, in: query, schema: {enum: [proposed]}}
      responses:
        "200":
          description: By name.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Borrowers"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/propose:
    post:
      operationId: proposeAccounts
      tags: [hub]
      x-role: enter
      summary: Propose all the accounts that each of these borrowers is to have.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AccountChanges"}
      responses:
        "200":
          description: Those borrowers.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Borrowers"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/approve:
    post:
      operationId: approveAccounts
      tags: [hub]
      x-role: approve
      summary: Approve other clerks' proposals, all or none, by restating them.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AccountChanges"}
      responses:
        "200":
          description: Those borrowers.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Borrowers"}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/reject:
    post:
      operationId: rejectAccounts
      tags: [hub]
      x-role: approve
      summary: Turn proposals down, all or none, by restating them.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AccountChanges"}
      responses:
        "200":
          description: Those borrowers.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Borrowers"}
        default: {$ref: "#/components/responses/Error"}
  /v1/wires:
    get:
      operationId: listWireOrders
      tags: [hub]
      x-role: view
      summary: The wire orders.
      parameters:
        - {name: status, in: query, schema: {$ref: "#/components/schemas/WireOrderStatus"}}
        - {name: before, in: query, description: The last page's `next_before`., schema: {type: integer}}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: The newest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/WireOrderPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/wires/{id}:
    parameters:
      - {name: id, in: path, required: true, description: "The order's, or its payment's.", schema: {type: string}}
    get:
      operationId: showWireOrder
      tags: [hub]
      x-role: view
      summary: One wire order.
      responses:
        "200":
          description: The order.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/WireOrder"}
        default: {$ref: "#/components/responses/Error"}
  /v1/wires/resolve:
    post:
      operationId: resolveWireOrders
      tags: [hub]
      x-role: administer
      summary: Say what became of orders, all or none.
      description: >
        `send` needs an approver's consent, and so does `not_wired` for what another store accepted. An order that has changed since its `revision` is left alone, so
        the call may be sent twice.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Resolution"}
      responses:
        "200":
          description: The orders.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/WireOrders"}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}
  /v1/wire-files:
    post:
      operationId: takeWireFile
      tags: [hub]
      x-role: settle
      summary: Take up to 1,000 orders that are ready, as a pain.001.001.09 file.
      description: >
        Send the call again until it gets 200. Another clerk's `ref` gets `conflict`. `undone` says that a
        restore, a recovery, an administrator or the bank's news has put one of its orders in doubt, or that a restore has lost
        the file, so go on with a new `ref`.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/WireFileName"}
      responses:
        "200":
          description: The file, which is the same each time that this clerk gives this `ref`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TakenWireFile"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listWireFiles
      tags: [hub]
      x-role: view
      summary: The files that have orders.
      parameters:
        - {name: status, in: query, schema: {$ref: "#/components/schemas/WireFileStatus"}}
        - {name: before, in: query, description: The last page's `next_before`., schema: {type: integer}}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: The newest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/WireFilePage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bank-files:
    post:
      operationId: readBankFile
      tags: [hub]
      x-role: settle
      summary: Confirm orders and book paybacks by a statement, a notification or a status report.
      description: >
        What the wallet has read before changes nothing, so a file may be sent any number of times. After
        any error but `bad_document` and `too_large`, some of it may have been applied.
      requestBody: {$ref: "#/components/requestBodies/BankFile"}
      responses:
        "200":
          description: What became of its items. The paybacks are saved, and may still be pending.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BankFileResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bank-file-previews:
    post:
      operationId: previewBankFile
      tags: [hub]
      x-role: settle
      summary: Show what such a file says, and change nothing.
      requestBody: {$ref: "#/components/requestBodies/BankFile"}
      responses:
        "200":
          description: Its items.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BankFilePreview"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bank-entries:
    get:
      operationId: listBankEntries
      tags: [hub]
      x-role: view
      summary: The entries of the bank's files.
      parameters:
        - {name: status, in: query, schema: {$ref: "#/components/schemas/BankEntryStatus"}}
        - {name: before, in: query, description: The last page's `next_before`., schema: {type: integer}}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: The newest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BankEntryPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bank-entries/{id}:
    parameters:
      - {name: id, in: path, required: true, description: "The entry's.", schema: {type: string}}
    get:
      operationId: showBankEntry
      tags: [hub]
      x-role: view
      summary: One entry.
      responses:
        "200":
          description: The entry.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BankEntry"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bank-entries/{id}/book:
    parameters:
      - {name: id, in: path, required: true, description: "The entry's.", schema: {type: string}}
    post:
      operationId: bookBankEntry
      tags: [hub]
      x-role: enter
      summary: Book a credit, or a part of it, as paybacks.
      description: >
        Each needs approval if the credit's whole sum does. The answer is `conflict` if the entry was dismissed, or if
        it has other paybacks than `after_paybacks` says, unless this clerk has entered just these parts.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Booking"}
      responses:
        "200":
          description: The entry. Its paybacks are saved, and may still be pending.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BankEntry"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bank-entries/dismiss:
    post:
      operationId: dismissBankEntries
      tags: [hub]
      x-role: enter
      summary: Say that the wallet need do nothing about entries that wait.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/BankEntryIds"}
      responses:
        "200":
          description: The entries.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BankEntries"}
        default: {$ref: "#/components/responses/Error"}

  /v1/import-policy:
    get:
      operationId: showImportPolicy
      x-role: any-clerk
      summary: Whether a file needs `expect_rows` and `expect_total`. One that has only stops never does.
      responses:
        "200":
          description: The policy.
          content: &import-policy
            application/json:
              schema:
                required: [requires_figures]
                properties:
                  requires_figures: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setImportPolicy
      x-role: administer
      summary: Set it. Ending the requirement needs a second clerk's consent, if there is an approver.
      requestBody: {required: true, content: *import-policy}
      responses:
        "200": {description: The new policy., content: *import-policy}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}
  /v1/import-previews:
    post:
      operationId: previewImport
      x-role: enter
      summary: Read a spreadsheet, and enter nothing.
      parameters: &reading
        - {name: name, in: query, description: The file's name., schema: {type: string}}
        - {name: encoding, in: query, schema: {type: string, default: UTF-8}}
        - {name: sheet, in: query, description: Of a workbook., schema: {type: string}}
        - {name: size, in: query, description: For a result of over 16 MiB., schema: {enum: [long]}}
        - {name: decimal, in: query, schema: {enum: [point, comma]}}
        - name: unit
          in: query
          description: >-
            What the file's amounts count. Once a file with these headings has been in another unit than
            dollars, each later one needs this, an `expect_total` that only one unit gives, or an answer.
          schema: {enum: [dollars, thousands, millions, cents]}
        - {name: operation, in: query, description: That of every row., schema: {type: string}}
        - {name: bad_rows, in: query, schema: {enum: [refuse, leave_out], default: refuse}}
        - name: different_rows
          in: query
          description: >-
            Rows such as `4,7-9` that are new requests, although each has the operation and amount
            of another whose reference is like its own or is in another of its cells, or looks like a total.
          schema: {type: string}
        - name: confirm
          in: query
          description: The code that `needs_confirmation` gave. It accepts each question's proposal.
          schema: {type: string}
        - name: answers
          in: query
          description: With `confirm`, the other answers by the questions' numbers from 1, as in `2=enter,3=skip`.
          schema: {type: string}
        - name: profile
          in: query
          description: With `new`, what is saved for the file's headings is not used, and an upload replaces it.
          schema: {enum: [saved, new], default: saved}
        - name: reading
          in: query
          description: >-
            The `reading` of a preview. If the file would now give other requests, or leave out other rows,
            the call fails with `reading_changed`. If that reading has been entered, the rows that it left
            out are left out again.
          schema: {type: string}
        - name: expect_rows
          in: query
          description: The number of rows to be entered, of which a draw-and-pay is one.
          schema: {type: integer, minimum: 0}
        - {name: expect_total, in: query, description: The sum of their amounts in dollars., schema: {type: string}}
        - {name: reference_column, in: query, schema: {type: string}}
        - {name: operation_column, in: query, schema: {type: string}}
        - {name: amount_column, in: query, schema: {type: string}}
        - {name: counterparty_column, in: query, schema: {type: string}}
        - {name: due_column, in: query, schema: {type: string}}
        - {name: draw_column, in: query, schema: {type: string}}
        - {name: repay_column, in: query, schema: {type: string}}
        - {name: draw_word, in: query, schema: {type: string}}
        - {name: repay_word, in: query, schema: {type: string}}
      requestBody: {$ref: "#/components/requestBodies/Spreadsheet"}
      responses:
        "200":
          description: Every row can be read.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Totals"}]
                required: [rows, encoding, sheet, ref_to_check, decimal, ignored_columns, remembered,
                           first_rows, new, new_totals, entered_before, conflicts, need_approval,
                           skipped_rows, not_requests, unit, was_confirmed, left_out, earlier, reading]
                properties:
                  rows: {type: integer, minimum: 0}
                  encoding: {type: string, description: "`xlsx` for a workbook."}
                  sheet: {type: [string, "null"]}
                  ignored_columns: {type: array, items: {type: string}}
                  skipped_rows: {type: integer, description: Those taken for titles or remarks.}
                  not_requests:
                    description: The totals, and the rows that an answer skips, by the reason.
                    type: array
                    items: {required: [count, rows, reason], properties: {count: {type: integer}, rows: {type: string}, reason: {type: string}}}
                  unit: {enum: [dollars, thousands, millions, cents]}
                  reading: {type: string, description: Send it with the upload to enter exactly these requests.}
                  was_confirmed: {type: boolean, description: Answers are saved for its headings.}
                  remembered:
                    description: >-
                      The columns, words and operation that were not stated, and were last used with the same
                      headings, by their parameters' names.
                    type: [object, "null"]
                    additionalProperties: {type: string}
                  left_out:
                    type: array
                    items: {required: [row, problem], properties: {row: {type: integer}, problem: {type: string}}}
                  new: {type: integer, minimum: 0}
                  new_totals: {$ref: "#/components/schemas/Totals"}
                  entered_before: {type: integer, minimum: 0}
                  conflicts: {type: integer, minimum: 0}
                  corrected:
                    description: The rows that give other content to a reference whose request came to nothing. Only a retry enters them.
                    type: integer
                  corrected_totals: {$ref: "#/components/schemas/Totals"}
                  past_due: {type: integer, description: The new and corrected rows whose due date has passed.}
                  date_orders:
                    description: By column, the order in which dates are read, if an answer and not the file settled it.
                    type: object
                    additionalProperties: {enum: [day-first, month-first, year-first]}
                  ref_to_check:
                    description: >-
                      A reference that looks garbled, as if the file were not UTF-8. If there is
                      one, the file is entered only with `encoding` stated.
                    type: [string, "null"]
                  decimal: {enum: [point, comma]}
                  first_rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
                  need_approval: {type: integer, minimum: 0}
                  earlier:
                    description: The import that already has these rows, under the same numbers.
                    anyOf: [{$ref: "#/components/schemas/Import"}, {type: "null"}]
                unevaluatedProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/imports:
    post:
      operationId: beginImport
      x-role: enter
      summary: Enter a spreadsheet's rows. A file with a bad row enters nothing, unless `bad_rows` says so.
      parameters: *reading
      requestBody: {$ref: "#/components/requestBodies/Spreadsheet"}
      responses:
        "200":
          description: These rows were uploaded before under the same numbers, and nothing is entered again.
          content: &begun
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Import"}]
                required: [repeat]
                properties:
                  repeat: {type: boolean}
                unevaluatedProperties: false
        "202":
          description: The file is on the wallet's disk, and every row will get its answer.
          content: *begun
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listImports
      x-role: view
      summary: The newest imports.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 20}}
        - {name: before, in: query, description: The last id of a page., schema: {type: string}}
      responses:
        "200":
          description: Newest first.
          content:
            application/json:
              schema:
                required: [imports]
                properties:
                  imports: {type: array, items: {$ref: "#/components/schemas/Import"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports/{id}:
    parameters: &import
      - {name: id, in: path, required: true, schema: {type: string}}
    get:
      operationId: showImport
      x-role: view
      summary: An import's progress.
      responses:
        "200":
          description: It is finished when no row is pending or awaits approval.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Import"}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports/{id}/setbacks:
    parameters: *import
    get:
      operationId: listSetbacks
      x-role: view
      summary: The rows that now stand refused, rejected, in conflict, returned or not kept, or whose line was switched back.
      parameters:
        - &most-rows {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 200000}}
        - &after-row {name: after, in: query, description: The last row of a page., schema: {type: integer}}
        - {name: rows, in: query, description: Only those that a retry with the same `rows` would take., schema: {type: string}}
      responses: &listed-rows
        "200":
          description: In the file's order.
          content:
            application/json:
              schema:
                required: [rows]
                properties:
                  rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports/{id}/approvals:
    parameters: *import
    get:
      operationId: listImportApprovals
      x-role: view
      summary: The uploader's own rows that await approval, to decide on them together.
      parameters: [*most-rows, *after-row]
      responses: *listed-rows
  /v1/imports/{id}/result:
    parameters: *import
    get:
      operationId: downloadImportResult
      x-role: view
      summary: Each row's present status, reason and receipt, as a file.
      parameters:
        - {name: format, in: query, description: By default the upload's., schema: {enum: [csv, xlsx]}}
      responses:
        "200":
          description: In the file's order.
          content:
            text/csv:
              schema: {type: string}
            application/vnd.openxmlformats-officedocument.spreadsheetml.sheet: {}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports/{id}/retry:
    parameters: *import
    post:
      operationId: retryImport
      x-role: enter
      summary: Ask afresh for rows that came to nothing, in order. With none, it is `no_change`.
      parameters:
        - name: rows
          in: query
          description: Any of `refused`, `rejected`, `returned` and `corrected`, with commas between.
          schema: {type: string, default: refused}
      responses:
        "200":
          description: The same rows are being tried again already.
          content: *begun
        "202":
          description: The rows are saved as an import of their own.
          content: *begun
        default: {$ref: "#/components/responses/Error"}

  /v1/session:
    post:
      operationId: signIn
      x-role: anyone
      security: []
      summary: Sign in, as the page does. Later calls need the cookie, and changes `X-CSRF-Token`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [name, password]
              properties: {name: {type: string}, password: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Session"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: showSession
      x-role: any-clerk
      summary: Who is calling, and for which party.
      responses:
        "200": {$ref: "#/components/responses/Session"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: signOut
      x-role: anyone
      summary: End the cookie's session, unless it has ended already.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/session/provider:
    get:
      operationId: showSignOnOffer
      tags: [sign-on]
      x-role: anyone
      security: []
      summary: Whether clerks sign in through an identity provider.
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                required: [offered]
                properties: {offered: {type: boolean}}
        default: {$ref: "#/components/responses/Error"}
  /v1/session/provider/begin:
    post:
      operationId: beginSignOn
      tags: [sign-on]
      x-role: anyone
      security: []
      summary: Begin a sign-in at the provider. Keep `ticket` secret, and send the browser to `url`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [redirect_uri]
              properties:
                redirect_uri: {type: string, description: It must be registered at the provider.}
      responses:
        "200":
          description: It must be finished within 10 minutes.
          content:
            application/json:
              schema:
                required: [url, ticket]
                properties: {url: {type: string}, ticket: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/session/provider/finish:
    post:
      operationId: finishSignOn
      tags: [sign-on]
      x-role: anyone
      security: []
      summary: Sign in with the `state` and `code` that the provider gave to `redirect_uri`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [ticket, state, code]
              properties: {ticket: {type: string}, state: {type: string}, code: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Session"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sign-on:
    get:
      operationId: showSignOn
      tags: [sign-on]
      x-role: administer
      summary: The party's identity provider.
      responses:
        "200": {$ref: "#/components/responses/SignOn"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setSignOn
      tags: [sign-on]
      x-role: administer
      summary: Switch sign-on on, change it, or let it go on after a restore. It may need a consent.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SignOnSettings"}
      responses:
        "200": {$ref: "#/components/responses/SignOn"}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: endSignOn
      tags: [sign-on]
      x-role: administer
      summary: Switch it off, and remove its clerks. It may need a consent.
      responses:
        "200": {$ref: "#/components/responses/SignOn"}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}
  /v1/session/password:
    put:
      operationId: changePassword
      x-role: any-clerk
      summary: Change one's own password, which ends all one's sessions.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [password, new_password]
              properties:
                password: {type: string}
                new_password: &password {type: [string, "null"], minLength: 12, maxLength: 256}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}

  /v1/clerks:
    get:
      operationId: listClerks
      x-role: administer
      summary: The clerks.
      responses:
        "200":
          description: By name.
          content:
            application/json:
              schema:
                required: [clerks, recorded]
                properties:
                  recorded:
                    type: boolean
                    description: Whether the ledger has a mark of every change of clerks and policy.
                  clerks: {type: array, items: {$ref: "#/components/schemas/Clerk"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addClerk
      x-role: administer
      summary: Add a clerk. One with no password can only use a token.
      requestBody:
        required: true
        content:
          application/json:
            examples:
              AddApprover: {$ref: "#/components/examples/AddApprover"}
            schema:
              required: [name]
              properties:
                name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$"}
                roles: {$ref: "#/components/schemas/Roles"}
                password: *password
      responses:
        "201": {$ref: "#/components/responses/Clerk"}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}
  /v1/clerks/{name}:
    parameters: &clerk
      - {name: name, in: path, required: true, schema: {type: string}}
    patch:
      operationId: changeClerk
      x-role: administer
      summary: Set a clerk's roles or password. What is left out stays.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              properties:
                roles: {$ref: "#/components/schemas/Roles"}
                password: *password
      responses:
        "200": {$ref: "#/components/responses/Clerk"}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeClerk
      x-role: administer
      summary: Remove a clerk, whose sessions and token end at once.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}
  /v1/clerks/{name}/token:
    parameters: *clerk
    post:
      operationId: issueToken
      x-role: administer
      summary: Give a clerk a new token, which ends the last.
      responses:
        "200":
          description: The token is shown only this once.
          content:
            application/json:
              examples:
                NewToken: {$ref: "#/components/examples/NewToken"}
              schema:
                required: [token]
                properties: {token: {type: string}}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeToken
      x-role: administer
      summary: End a clerk's token.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}

  /v1/audit-trail:
    get:
      operationId: listAuditTrail
      x-role: administer
      summary: Changes of clerks, tokens and policy, and exports of the viewing key, the newest first.
      parameters:
        - {name: before, in: query, description: The last page's `next_before`., schema: {type: integer}}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                required: [entries, next_before]
                properties:
                  next_before: {type: [integer, "null"]}
                  entries:
                    type: array
                    items:
                      required: [number, time, clerk, action]
                      properties:
                        number: {type: integer, description: "From 1, with no gaps."}
                        time: {type: string}
                        clerk: {type: [string, "null"], description: Null for the operator.}
                        action: {type: string, description: "For people, so its wording may change."}
                      additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/security-log:
    get:
      operationId: listSecurityEvents
      x-role: audit
      summary: Sign-ins, failures, changes of rights, exports and uses of keys, the oldest first.
      parameters:
        - {name: after, in: query, description: The last page's `next_after`., schema: {type: integer}}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: One page, which is empty if nothing is new.
          content:
            application/json:
              schema:
                required: [events, next_after]
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/SecurityEvent"}}
                  next_after: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/restore/requests:
    get:
      operationId: listUnconfirmed
      x-role: administer
      summary: The requests that the wallet took before it knew of its restore. They wait for the confirmation.
      parameters:
        - $ref: "#/components/parameters/limit"
        - *order
        - *after
        - *search
        - *by_clerk
        - *counterparty
        - *operation
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/until"
      responses:
        "200": {$ref: "#/components/responses/Requests"}
        default: {$ref: "#/components/responses/Error"}
  /v1/restore/confirm:
    post:
      operationId: confirmRestore
      x-role: administer
      summary: Confirm a restored wallet's clerks and policy, by restating all of them.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [clerks, approval_above]
              properties:
                clerks:
                  type: array
                  items:
                    required: [name, roles]
                    properties: {name: {type: string}, roles: {$ref: "#/components/schemas/Roles"}}
                approval_above: {anyOf: [{$ref: "#/components/schemas/Amount"}, {type: "null"}]}
                requires_figures: {type: boolean}
                repay_unasked: {type: boolean}
                withdraw_requests:
                  type: boolean
                  description: Withdraw all that wait for this. Otherwise those that these clerks and this policy allow are carried out.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}
  /v1/recovery:
    get:
      operationId: showRecovery
      x-role: view
      summary: What recoveries of the ledger have lost, oldest first, and how far this wallet has read.
      parameters:
        - {name: after, in: query, description: A loss's number. By default the last confirmed., schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
      responses:
        "200":
          description: One page. It needs no ledger.
          content:
            application/json:
              schema:
                required: [epoch, seal, certificate, checking, stopped, last, lost, moved, next_after]
                properties:
                  epoch: {type: integer, description: 0 until the first recovery.}
                  seal:
                    type: [object, "null"]
                    properties: {number: {type: integer}, hash: {type: string}, end: {type: integer}}
                  certificate: {type: [string, "null"], description: "The newest that it has, in hex."}
                  checking: {type: boolean, description: "The wallet has yet to read all that was kept, so the lists may grow."}
                  stopped: {type: boolean, description: New requests get `recovered`.}
                  last: {type: integer, description: "The number of the last loss, or 0."}
                  next_after: {type: [integer, "null"]}
                  lost:
                    type: array
                    items: &loss
                      required: [number, kind, operation, ref, amount, counterparty, about, entered_by, was, receipt, may_have_been_wired]
                      properties:
                        number: {type: integer}
                        kind: {enum: [answer, doubt, transfer, dropped, act, lock], description: docs/integrators/wallet-service.md explains each.}
                        operation: {type: string}
                        ref: {type: string}
                        amount: {type: string}
                        details: {$ref: "#/components/schemas/Details"}
                        counterparty: {type: [string, "null"]}
                        about: {type: [string, "null"], description: "A payment's id, or for its answer, its reference. For an act, what it did."}
                        entered_by: {type: [string, "null"]}
                        was: {type: [string, "null"], description: The status that was lost.}
                        receipt: {type: [object, "null"], properties: {position: {type: integer}}}
                        may_have_been_wired: {type: boolean}
                        new_receipt: {description: Only in `moved`., properties: {position: {type: integer}}}
                  moved: {type: array, items: *loss, description: "These stand, but at other positions."}
        default: {$ref: "#/components/responses/Error"}
  /v1/recovery/confirm:
    post:
      operationId: confirmRecovery
      x-role: administer
      summary: Take requests again, and ask for the lost ones again.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [last]
              properties:
                last: {type: integer, description: As the list gave it.}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups:
    get:
      operationId: showBackups
      x-role: administer
      summary: The newest scheduled backup in the second place.
      responses:
        "200":
          description: As of the last try.
          content:
            application/json:
              schema:
                required: [folder, newest, age_seconds, problem, shares_disk]
                properties:
                  folder: {type: [string, "null"], description: Null if none are scheduled.}
                  newest:
                    type: [string, "null"]
                    description: The backup holds all that was confirmed before this time.
                  age_seconds: {type: [integer, "null"]}
                  problem: {type: [string, "null"], description: Why the last try failed.}
                  shares_disk: {type: boolean, description: Whether it is on the wallet's own disk.}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: backUp
      x-role: administer
      summary: Copy the encrypted seed and the encrypted store to a new folder on the wallet's machine.
      responses:
        "201":
          description: The copy is complete.
          content:
            application/json:
              schema:
                required: [folder]
                properties: {folder: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups/file:
    get:
      operationId: downloadBackup
      x-role: administer
      summary: A fresh backup of the store, which only the seed opens.
      responses:
        "200":
          description: The file `wallet.db`.
          content:
            application/octet-stream: {schema: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/governance:
    get:
      operationId: showGovernance
      tags: [consortium]
      x-role: view
      summary: The pool's terms, its banks and its contracts.
      responses:
        "200":
          description: As of now.
          content:
            application/json:
              schema:
                required: [next_act, capacity, frozen, members, banks, suspended, locked, retired, contracts]
                properties:
                  next_act: {type: integer, description: "How many acts there have been, with the genesis."}
                  ledger_format: {type: integer, description: "The one in use. It rises when the validators carry out a `new-format` act."}
                  capacity: {$ref: "#/components/schemas/Amount"}
                  frozen: {type: boolean}
                  members: {type: integer}
                  banks: {type: array, items: {type: string}}
                  suspended: {type: array, items: {type: string}}
                  locked: {type: array, items: {type: string}}
                  retired: {type: array, items: {type: string}}
                  contracts: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/governance/proposals:
    post:
      operationId: propose
      tags: [consortium]
      x-role: view
      summary: Write a proposal. It changes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [action]
              properties:
                action: {enum: [admit, suspend, reinstate, freeze, reopen, lock, new-key, retire, new-sum, raise, deploy, validators, old-disks, new-format, end-period]}
                members: {type: array, items: {$ref: "#/components/schemas/Document"}, description: For admit.}
                member: {type: string, description: "For suspend, reinstate, lock and retire."}
                expires: {type: string, description: "In RFC 3339; in two weeks by default."}
                key: {$ref: "#/components/schemas/Document", description: For new-key.}
                amount: {$ref: "#/components/schemas/Amount", description: For raise.}
                banks: {type: array, items: {type: string}, description: Who takes a raise up.}
                contract: {type: string, description: For deploy.}
                add: {type: array, items: {type: object, additionalProperties: {type: string}}, description: "For validators: each one's validator.json, with peer_address and client_address."}
                remove: {type: array, items: {type: string}, description: "For validators: their names."}
                old_disks: {type: integer, description: For old-disks.}
                ledger_format: {type: integer, description: For new-format.}
                time: {type: string, description: "For end-period, in RFC 3339."}
      responses:
        "200":
          description: The proposal.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Act"}]
                required: [proposal]
                properties:
                  proposal: {$ref: "#/components/schemas/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/governance/reviews:
    post:
      operationId: review
      tags: [consortium]
      x-role: view
      summary: Rebuild the act from a proposal, and say what it would do.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [proposal]
              properties:
                proposal: {$ref: "#/components/schemas/Document"}
      responses:
        "200":
          description: It could be signed.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Act"
        default: {$ref: "#/components/responses/Error"}
  /v1/governance/openings:
    post:
      operationId: takeUp
      tags: [consortium]
      x-role: approve
      summary: Make this bank's opening for a raise. Another share for the same proposal is a conflict.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [proposal, share]
              properties:
                proposal: {$ref: "#/components/schemas/Document"}
                share: {$ref: "#/components/schemas/Amount"}
      responses:
        "200":
          description: For the proposal's `openings`.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Act"}]
                required: [opening]
                properties:
                  opening: {$ref: "#/components/schemas/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/governance/agenda:
    get:
      operationId: showAgenda
      tags: [consortium]
      x-role: view
      summary: The proposals that banks have posted and that may still be enacted.
      responses:
        "200":
          description: The first to expire comes first.
          content:
            application/json:
              schema:
                required: [proposals]
                properties:
                  proposals: {type: array, items: {$ref: "#/components/schemas/OpenProposal"}}
                  later_posts_by: {type: array, items: {type: string}, description: "The banks that have a post which only a later release can read, if any do."}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: postProposal
      tags: [consortium]
      x-role: enter
      summary: As a bank, post a proposal on the ledger. This does not sign it.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [proposal]
              properties:
                proposal: {$ref: "#/components/schemas/Document"}
      responses:
        "200": &openProposal
          description: The proposal as it stands.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/OpenProposal"
        default: {$ref: "#/components/responses/Error"}
  /v1/governance/closed:
    get:
      operationId: listClosedProposals
      tags: [consortium]
      x-role: view
      summary: The last 50 proposals that were enacted, or that were posted and no longer can be.
      responses:
        "200":
          description: The latest comes first.
          content:
            application/json:
              schema:
                required: [proposals]
                properties:
                  proposals:
                    type: array
                    items:
                      allOf: [{$ref: "#/components/schemas/Act"}]
                      required: [fate, time]
                      properties:
                        fate: {enum: [enacted, voided, expired, lapsed]}
                        time: {type: string}
                        proposal: {$ref: "#/components/schemas/Document", description: Unless it was enacted.}
        default: {$ref: "#/components/responses/Error"}
  /v1/governance/agenda/{id}/signature:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}, description: The proposal's hash.}
    post:
      operationId: signPosted
      tags: [consortium]
      x-role: approve
      summary: Post this bank's signature. If that makes a majority, enact the proposal and answer 201.
      responses:
        "200": *openProposal
        "201": *openProposal
        default: {$ref: "#/components/responses/Error"}
  /v1/governance/lock:
    post:
      operationId: lockSelf
      tags: [consortium]
      x-role: administer
      summary: Lock this member. Its seed can then do nothing, and only a new key ends that.
      responses:
        "200":
          description: The ledger has the lock.
          content:
            application/json:
              schema:
                required: [locked]
                properties:
                  locked: {type: string, description: The member's name.}
        default: {$ref: "#/components/responses/Error"}
  /v1/governance/consents:
    post:
      operationId: consentWithKey
      tags: [consortium]
      x-role: administer
      summary: Consent, with this wallet's key, to the new key that is to replace it, or to its bank's retirement.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [proposal]
              properties:
                proposal: {$ref: "#/components/schemas/Document"}
      responses:
        "200":
          description: The proposal with the consent in it, for the banks to sign.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Act"}]
                required: [proposal]
                properties:
                  proposal: {$ref: "#/components/schemas/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/governance/signatures:
    post:
      operationId: sign
      tags: [consortium]
      x-role: approve
      summary: Sign a proposal for this bank.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [proposal]
              properties:
                proposal: {$ref: "#/components/schemas/Document"}
      responses:
        "200":
          description: The signature.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Act"}]
                required: [signature]
                properties:
                  signature: {$ref: "#/components/schemas/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/governance/acts:
    post:
      operationId: enact
      tags: [consortium]
      x-role: enter
      summary: Put a proposal that a majority of the banks signed on the ledger.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [proposal, signatures]
              properties:
                proposal: {$ref: "#/components/schemas/Document"}
                signatures: {type: array, items: {$ref: "#/components/schemas/Document"}}
      responses:
        "201":
          description: The act has committed.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Act"
        default: {$ref: "#/components/responses/Error"}
  /v1/totals:
    get:
      operationId: listPeriods
      tags: [consortium]
      x-role: view
      summary: The seals that governance has named for opening the pool's total.
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                required: [periods]
                properties:
                  periods: {type: array, items: {$ref: "#/components/schemas/Period"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/totals/{seal}/share:
    parameters:
      - {name: seal, in: path, required: true, schema: {type: integer}}
    post:
      operationId: giveShare
      tags: [consortium]
      x-role: approve
      summary: Consent to opening the total, and give this bank's share.
      responses:
        "200":
          description: The share.
          content:
            application/json:
              schema:
                required: [share]
                properties:
                  share: {$ref: "#/components/schemas/Document"}
        default: {$ref: "#/components/responses/Error"}
  /v1/totals/{seal}/open:
    parameters:
      - {name: seal, in: path, required: true, schema: {type: integer}}
    post:
      operationId: openTotal
      tags: [consortium]
      x-role: view
      summary: Check every bank's share, with the last shares of earlier sums, and find the total.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [shares]
              properties:
                shares: {type: array, items: {$ref: "#/components/schemas/Document"}}
      responses:
        "200":
          description: The sum of all that was drawn at the seal.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Period"}]
                properties:
                  change: {type: string, description: "In place of `outstanding`, if an earlier sum's shares were not given. It may be negative."}
                  since: {type: string, description: When that earlier sum was closed.}
                  outstanding: {$ref: "#/components/schemas/Amount"}
        default: {$ref: "#/components/responses/Error"}
  /v1/disclosure/viewing-key:
    post:
      operationId: giveViewingKey
      tags: [consortium]
      x-role: administer
      summary: The key that reads all the party's history and spends nothing.
      responses:
        "200":
          description: It cannot be taken back.
          content:
            application/json:
              schema:
                required: [viewing_key]
                properties:
                  viewing_key: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/disclosure/statements:
    post:
      operationId: makeFullStatement
      tags: [consortium]
      x-role: view
      summary: A party's whole history. With a viewing key, it is read from the ledger, from where the last such call ended.
      parameters:
        - &reading-wait {name: wait, in: query, description: "If the wallet must read the ledger, it answers 202 after about this many seconds. Without it, the call waits for the end.", schema: {type: integer, minimum: 0, maximum: 60}}
        - {name: later_entries, in: query, description: "With 0, the reading may end soon after `seal`, and `later_entries` is then null.", schema: {type: integer, minimum: 0, maximum: 1}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              properties:
                viewing_key: {type: string, description: The wallet's own by default.}
                seal: {type: string, description: The last seal to cover. The newest by default.}
      responses:
        "200":
          description: One key and seal always give the same statement, so ask again to check one.
          content:
            application/json:
              schema:
                required: [statement, later_entries]
                properties:
                  statement: {$ref: "#/components/schemas/Document"}
                  later_entries: {type: [integer, "null"]}
        "202": &still-reading
          description: The wallet is reading the ledger, and has kept its place. Send the call again.
          content:
            application/json:
              schema:
                required: [records_read, records]
                properties:
                  records_read: {type: integer}
                  records: {type: integer, description: All that the ledger has.}
        default: {$ref: "#/components/responses/Error"}
  /v1/disclosure/receipts:
    post:
      operationId: makeReceipt
      tags: [consortium]
      x-role: view
      summary: A proof of one request and its outcome, which shows nothing else.
      parameters: [*reading-wait]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [operation, ref]
              properties:
                operation: {$ref: "#/components/schemas/Operation"}
                ref: {type: string}
      responses:
        "200":
          description: The receipt.
          content:
            application/json:
              schema:
                required: [receipt, does_not_prove]
                properties:
                  does_not_prove: {type: string, description: A sentence for the reader.}
                  receipt: {$ref: "#/components/schemas/Document"}
        "202": *still-reading
        default: {$ref: "#/components/responses/Error"}
  /v1/disclosure/receipt-checks:
    post:
      operationId: checkReceipt
      tags: [consortium]
      x-role: view
      summary: Check any member's receipt against the ledger.
      parameters: [*reading-wait]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Document"
      responses:
        "200":
          description: It is true.
          content:
            application/json:
              schema:
                required: [receipt, does_not_prove]
                properties:
                  does_not_prove: {type: string, description: A sentence for the reader.}
                  receipt: {$ref: "#/components/schemas/Document"}
        "202": *still-reading
        default: {$ref: "#/components/responses/Error"}
  /v1/disclosure/extracts:
    post:
      operationId: makeExtract
      tags: [consortium]
      x-role: view
      summary: A proof of the entries of one period, or with one member, which shows nothing else.
      parameters: [*reading-wait]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              properties:
                from: {type: string, description: A date or an RFC 3339 time.}
                until: {type: string, description: The same. It is not included.}
                counterparty: {type: string}
      responses:
        "200":
          description: The extract.
          content: &extract
            application/json:
              schema:
                required: [extract]
                properties:
                  extract: {$ref: "#/components/schemas/Document"}
        "202": *still-reading
        default: {$ref: "#/components/responses/Error"}
  /v1/disclosure/extract-checks:
    post:
      operationId: checkExtract
      tags: [consortium]
      x-role: view
      summary: Check any member's extract against the ledger.
      parameters: [*reading-wait]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Document"
      responses:
        "200":
          description: Each entry is true. Others may have been left out.
          content: *extract
        "202": *still-reading
        default: {$ref: "#/components/responses/Error"}
  /v1/auctions:
    get:
      operationId: listAuctions
      tags: [consortium]
      x-role: view
      summary: The open auctions, and the closed ones in which the party took part.
      responses:
        "200":
          description: In the order of their ids.
          content:
            application/json:
              schema:
                required: [auctions]
                properties:
                  auctions: {type: array, items: {$ref: "#/components/schemas/Auction"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: sell
      tags: [consortium]
      x-role: enter
      summary: Offer an invoice, in public. Sending it again is safe.
      parameters:
        - {name: wait, in: query, description: "The seconds to wait for the outcome, in place of ten minutes.", schema: {type: integer, minimum: 0, maximum: 60}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [invoice, face_value, max_bids]
              properties:
                invoice: {type: string}
                face_value: {$ref: "#/components/schemas/Amount"}
                max_bids: {type: integer, minimum: 1, maximum: 1000}
                different: *different
                try_again: {type: boolean, description: Ask afresh after a refusal or a rejection.}
                after_receipt: *after-receipt
      responses:
        "200":
          description: It is listed.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Auction"
        "202": &move_waits
          description: The move is pending or awaits approval. Send it again to learn its outcome.
          content: {application/json: {schema: {$ref: "#/components/schemas/Request"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/auctions/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    get:
      operationId: showAuction
      tags: [consortium]
      x-role: view
      summary: One auction.
      responses:
        "200":
          description: As of now.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Auction"
        default: {$ref: "#/components/responses/Error"}
  /v1/auctions/{id}/bids:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    post:
      operationId: bid
      tags: [consortium]
      x-role: enter
      summary: Make this bank's one bid, which only the seller reads. Sending it again is safe.
      parameters:
        - {name: wait, in: query, description: "The seconds to wait for the outcome, in place of ten minutes.", schema: {type: integer, minimum: 0, maximum: 60}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [rate]
              properties:
                rate: {type: string, description: "In percent, such as 4.25."}
                try_again: {type: boolean, description: Ask afresh after a refusal or a rejection.}
                after_receipt: *after-receipt
      responses:
        "200":
          description: The bid has committed.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Auction"
        "202": *move_waits
        default: {$ref: "#/components/responses/Error"}
  /v1/auctions/{id}/close:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    post:
      operationId: closeAuction
      tags: [consortium]
      x-role: enter
      summary: As the seller, award the invoice or withdraw it. Sending it again is safe.
      parameters:
        - {name: wait, in: query, description: "The seconds to wait for the outcome, in place of ten minutes.", schema: {type: integer, minimum: 0, maximum: 60}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [winner]
              properties:
                winner: {type: [string, "null"]}
                try_again: {type: boolean, description: Ask afresh after a refusal or a rejection.}
                after_receipt: *after-receipt
      responses:
        "200":
          description: It is closed.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Auction"
        "202": *move_waits
        default: {$ref: "#/components/responses/Error"}

  /hostz:
    get:
      operationId: showHosted
      tags: [hosted]
      x-role: anyone
      security: []
      summary: Whether a host serves this address. Any other wallet answers 404.
      responses:
        "200":
          description: It does.
          content:
            application/json:
              schema:
                required: [hosted]
                properties:
                  hosted: {const: true}
                additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/invitation:
    post:
      operationId: showInvitation
      tags: [hosted]
      x-role: anyone
      security: []
      summary: Read a link. One that is used or has expired gets `not_allowed`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [link]
              properties:
                link: &link {type: string, description: "What follows `#join=`."}
      responses:
        "200":
          description: Who is invited, and to what.
          content:
            application/json:
              schema:
                required: [name, host, ledger]
                properties:
                  name: {type: string}
                  host: {type: string}
                  ledger: {type: string}
                additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/invitation/acceptance:
    post:
      operationId: acceptInvitation
      tags: [hosted]
      x-role: anyone
      security: []
      summary: Use the link up, and make the firm's wallet.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [link, password]
              properties:
                link: *link
                password: &first-password {type: string, minLength: 12, maxLength: 256}
      responses:
        "200": &clerk-to-sign-in
          description: The clerk who has that password, and every role.
          content:
            application/json:
              schema:
                required: [clerk]
                properties:
                  clerk: {type: string}
                additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/joining:
    get:
      operationId: showJoining
      tags: [hosted]
      x-role: any-clerk
      summary: How far the firm's admission is.
      responses:
        "200":
          description: A member that came with its seed has only a stage.
          content:
            application/json:
              schema:
                required: [stage]
                properties:
                  stage: {enum: [opened, proved, confirmed, voting, admitted]}
                  name: {type: string}
                  fingerprint: {type: string, description: From `proved` on.}
                  vote:
                    required: [signed, needed]
                    properties: {signed: {type: integer, minimum: 0}, needed: {type: integer, minimum: 0}}
                additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/joining/sheet:
    get:
      operationId: showRecoverySheet
      tags: [hosted]
      x-role: administer
      summary: The recovery sheet, until the firm has proved that it saved it.
      responses:
        "200":
          description: What the sheet holds.
          content:
            application/json:
              schema:
                required: [seed, viewing_key]
                properties:
                  seed: {type: string}
                  viewing_key: {type: string}
                additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: proveRecoverySheet
      tags: [hosted]
      x-role: administer
      summary: Prove that the sheet is saved.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [sheet]
              properties:
                sheet: &recovery-sheet {type: string, description: Any text that has the seed. The body may have 4 KiB.}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/session/recovery:
    post:
      operationId: recoverPassword
      tags: [hosted]
      x-role: anyone
      security: []
      summary: Give `admin` a new password by the recovery sheet, and end its token.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [sheet, new_password]
              properties:
                sheet: *recovery-sheet
                new_password: *first-password
      responses:
        "200": *clerk-to-sign-in
        "202": {$ref: "#/components/responses/NotRecorded"}
        default: {$ref: "#/components/responses/Error"}

  /v1/host/members:
    get:
      operationId: listHosted
      tags: [host]
      x-role: operator
      summary: The members and the invited firms.
      responses:
        "200":
          description: A firm with no wallet has only a label, a name and a stage. Counts are since the host started.
          content:
            application/json:
              schema:
                required: [members]
                properties:
                  members:
                    type: array
                    items:
                      required: [label, stage]
                      properties:
                        label: {type: string}
                        name: {type: string}
                        stage: {enum: [invited, expired, opened, proved, confirmed, voting, admitted, left, null]}
                        problem: {type: [string, "null"], description: "An error's code, such as `storage` or `restored`."}
                        open: {type: boolean}
                        calls: {type: integer, minimum: 0}
                        calls_limited: {type: integer, minimum: 0}
                        requests: {type: integer, minimum: 0}
                        proofs: {type: integer, minimum: 0}
                        store_bytes: {type: integer, minimum: 0}
                        backup: {type: [string, "null"], description: The time of its newest.}
                        changed_since_backup: {type: boolean}
                      additionalProperties: false
                  only_in_backups:
                    type: array
                    items: {type: string}
                    description: Labels that only old backups have, if any. Restore or remove each.
                additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/host/trust-disk:
    post:
      operationId: trustDisk
      tags: [host]
      x-role: operator
      summary: Say that the host's disk is no old image, so that it serves without reading its backup folder first.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/host/invitations:
    post:
      operationId: inviteFirms
      tags: [host]
      x-role: operator
      summary: Make a link for each firm in a list, or for none. A firm keeps a link that is still good.
      parameters:
        - {name: valid_s, in: query, schema: {type: integer, minimum: 1, maximum: 7776000, default: 1209600}}
      requestBody:
        required: true
        description: CSV or .xlsx with the column Name, and perhaps Email and Label.
        content:
          text/csv:
            schema: {type: string}
          application/octet-stream:
            schema: {type: string}
      responses:
        "200":
          description: A firm that has used its link has no `link` or `expires`.
          content:
            application/json:
              schema:
                required: [invitations]
                properties:
                  invitations:
                    type: array
                    items:
                      required: [name, label, email]
                      properties:
                        name: {type: string}
                        label: {type: string}
                        email: {type: string}
                        link: {type: string}
                        expires: {type: string}
                      additionalProperties: false
                additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/host/admission:
    get:
      operationId: draftAdmission
      tags: [host]
      x-role: operator
      summary: Write one proposal that admits the confirmed firms. With none, the answer is `no_change`.
      responses:
        "200":
          description: The proposal, for a bank to post.
          content:
            application/json:
              schema:
                required: [proposal, firms, left_out]
                properties:
                  proposal: {$ref: "#/components/schemas/Document"}
                  firms: {type: integer, minimum: 0}
                  left_out: {type: object, additionalProperties: {type: string}, description: "The reasons, by name."}
                additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/host/members/{label}/confirm:
    parameters: &label
      - {name: label, in: path, required: true, schema: {type: string}}
    post:
      operationId: confirmFirm
      tags: [host]
      x-role: operator
      summary: Record that the firm itself opened its link.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [fingerprint]
              properties:
                fingerprint: {type: string, description: As the firm reads it from its page.}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/host/members/{label}/revoke:
    parameters: *label
    post:
      operationId: revokeInvitation
      tags: [host]
      x-role: operator
      summary: End a link, and the wallet of whoever opened it, unless the firm is confirmed.
      responses:
        "200": &ended
          description: Done. While the backup folder lacks the change, `recorded` is false, and an image of the host would undo it.
          content:
            application/json:
              schema:
                properties:
                  recorded: {type: boolean, const: false}
                additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/host/members/{label}/add:
    parameters: *label
    post:
      operationId: addHosted
      tags: [host]
      x-role: operator
      summary: Add a member that has its seed.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              required: [seed]
              properties:
                seed: {type: string}
                backup: {type: string, description: The path of a backup's wallet.db on the host's machine.}
                only_token: {type: boolean, description: "`admin` gets no password, which is much quicker."}
      responses:
        "200": &hosted-login
          description: The credentials of `admin`, which are given only once.
          content:
            application/json:
              schema:
                required: [wallet, name, password, token]
                properties:
                  wallet: {type: string, description: The member's address.}
                  name: {type: string}
                  password: {type: string}
                  token: {type: string}
                additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/host/members/{label}/reset-admin:
    parameters: *label
    post:
      operationId: resetHostedAdmin
      tags: [host]
      x-role: operator
      summary: Give the member's `admin` new credentials.
      responses:
        "200": *hosted-login
        default: {$ref: "#/components/responses/Error"}
  /v1/host/members/{label}/end-approvals:
    parameters: *label
    post:
      operationId: endHostedApprovals
      tags: [host]
      x-role: operator
      summary: Remove the member's approval amount.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/host/members/{label}/restart:
    parameters: *label
    post:
      operationId: restartHosted
      tags: [host]
      x-role: operator
      summary: Close the member's wallet, and open it again.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/host/members/{label}/restore:
    parameters: *label
    post:
      operationId: restoreHosted
      tags: [host]
      x-role: operator
      summary: Set the member's store aside, and take its newest whole backup.
      description: A group gives `not_allowed` while any of its machines may have a sound store.
      responses:
        "200":
          description: The wallet now counts as restored.
          content:
            application/json:
              schema:
                required: [from_backup]
                properties:
                  from_backup: {type: boolean, description: "If false, it had none, and has only its seed."}
                additionalProperties: false
        default: {$ref: "#/components/responses/Error"}
  /v1/host/members/{label}/remove:
    parameters: *label
    post:
      operationId: removeHosted
      tags: [host]
      x-role: operator
      summary: Stop serving the member, and set its folder and backups aside.
      responses:
        "200": *ended
        default: {$ref: "#/components/responses/Error"}

  /livez:
    get:
      operationId: showLive
      x-role: anyone
      security: []
      summary: Whether the process answers.
      responses:
        "200": &text {description: Plain text., content: {text/plain: {schema: {type: string}}}}
  /readyz:
    get:
      operationId: showReady
      x-role: anyone
      security: []
      summary: Whether it can answer clerks, with the cause in one word.
      responses:
        "200": *text
        "503": *text
  /groupz:
    get:
      operationId: showGroup
      tags: [group]
      security: []
      summary: How this member of a wallet group stands. A wallet on one machine answers 404.
      responses:
        "200": &group
          description: The status is 200 if the member is in touch with a leader.
          content:
            application/json:
              schema:
                required: [member, release, leader, term, state, may_fail, waiting_for, others]
                properties:
                  member: {type: integer}
                  release: {type: string}
                  leader: {type: [integer, "null"]}
                  term: {type: integer}
                  state: {enum: [trusted, recovering, copying, cannot_write]}
                  blank: {type: boolean, description: "It is new or has lost its log, and so does not count yet."}
                  may_fail: {type: integer}
                  waiting_for: {type: array, items: {type: integer}}
                  no_link_to: {type: array, items: {type: integer}, description: The members to which this one has no connection.}
                  no_relay_at: {type: array, items: {type: integer}, description: The members that are not known to reach a relay.}
                  cannot_open_at: {type: array, items: {type: integer}, description: The members that are not known to be able to open the wallet.}
                  fetching_at: {type: array, items: {type: integer}, description: "The members that have a store yet to check or to fetch. They do not count towards `may_fail`."}
                  others: {type: array, items: {type: string}}
                additionalProperties: false
        "503": *group
        default: {$ref: "#/components/responses/Error"}
  /groupz/roster:
    get:
      operationId: showRoster
      tags: [group]
      security: []
      summary: The members' certificates, encrypted, for a member that was put back from an old image.
      responses:
        "200":
          description: Only a member can read it.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /groupz/extent:
    get:
      operationId: showExtent
      tags: [group]
      security: []
      summary: Where this member's log begins and ends, encrypted, for `pledger wallet group replace`.
      responses:
        "200":
          description: Only a holder of the seed can read it, and its size is always the same.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: showMetrics
      x-role: any-clerk
      summary: Prometheus metrics. None holds an amount, a reference or a name.
      responses:
        "200": *text
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: A clerk's. The lock, proposals, consents and the viewing key also take the one that `--seed-file` derives from the party's seed.

  parameters:
    wait:
      name: wait
      in: query
      description: Seconds to wait for a final answer. Running out of them is not an error.
      schema: {type: integer, minimum: 0, maximum: 60, default: 0}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 50}}
    from:
      name: from
      in: query
      description: An RFC 3339 time, or a date for its midnight in UTC. It is included.
      schema: {type: string}
    until: {name: until, in: query, description: "Likewise, but not included.", schema: {type: string}}

  requestBodies:
    Restated:
      required: true
      content:
        application/json:
          examples:
            Approve: {$ref: "#/components/examples/Approve"}
          schema:
            required: [requests]
            properties:
              requests:
                type: array
                minItems: 1
                maxItems: 1000
                items:
                  allOf: [{$ref: "#/components/schemas/Content"}]
                  properties: {different: *different}
    BankFile:
      required: true
      description: camt.053, camt.054 or pain.002, in any version. At most 64 MiB and 100,000 items.
      content:
        application/xml:
          schema: {type: string}
    Spreadsheet:
      required: true
      description: >-
        CSV or .xlsx, told apart by content. At most 16 MiB and 200,000 rows.
        With `size=long`, a wallet's own result as CSV may have 96 MiB.
      content:
        text/csv:
          schema: {type: string}
        application/octet-stream:
          schema: {type: string}

  responses:
    NotRecorded:
      description: >-
        The change is in force and saved, and the body is as usual. But the ledger has no mark of it
        yet, so an earlier image of the wallet's machine would undo it unnoticed. The wallet sends
        the mark when it can.
      content:
        application/json:
          schema: {required: [recorded], properties: {recorded: {type: boolean, const: false}}}
    Done:
      description: It is done, and saved.
      content:
        application/json:
          examples:
            ApproveReply: {$ref: "#/components/examples/ApproveReply"}
          schema: {type: object, maxProperties: 0}
    Requests:
      description: One page. `count` is of all that wait, whatever the search.
      content:
        application/json:
          examples:
            AwaitingApproval: {$ref: "#/components/examples/AwaitingApproval"}
          schema:
            required: [count, requests, next_after]
            properties:
              count: {type: integer, minimum: 0}
              next_after: {type: [integer, "null"]}
              requests: {type: array, items: {$ref: "#/components/schemas/Request"}}
              passwords:
                description: Only from `/v1/restore/requests`. The clerks to whom the confirmation gives back the password that they had in the backup.
                type: array
                items: {type: string}
              files:
                description: Only from `/v1/restore/requests`. The files whose remaining rows wait for the confirmation too.
                type: array
                items: {required: [name, entered_by], properties: {name: {type: string}, entered_by: {type: string}}}
    Clerk:
      description: The clerk.
      content:
        application/json:
          examples:
            AddApproverReply: {$ref: "#/components/examples/AddApproverReply"}
          schema: {$ref: "#/components/schemas/Clerk"}
    SignOn:
      description: The settings are null while sign-on is off, and never have the secret.
      content:
        application/json:
          schema:
            required: [settings, has_secret, paused]
            properties:
              settings: {anyOf: [{$ref: "#/components/schemas/SignOnSettings"}, {type: "null"}]}
              has_secret: {type: boolean}
              paused: {type: boolean, description: "After a restore, until it is set again."}
    Session:
      description: The caller.
      content:
        application/json:
          schema:
            required: [name, roles, party, ledger, restored, recovered, csrf_token]
            properties:
              name: {type: string}
              roles: {$ref: "#/components/schemas/Roles"}
              party: {anyOf: [{$ref: "#/components/schemas/Member"}, {type: "null"}]}
              ledger:
                required: [name, test]
                properties: {name: {type: string}, test: {type: boolean}}
              release: {type: string, description: "The wallet's, such as 0.6.0."}
              signs_on: {type: boolean, description: The identity provider vouches for this clerk.}
              namesake_removed_at: {type: string, format: date-time, description: "When an earlier clerk of this name was removed, if one was."}
              restored: {type: boolean, description: A restore awaits confirmation.}
              hosted: {type: boolean, description: A host runs this wallet.}
              recovered: {type: boolean, description: The losses of a recovery await confirmation.}
              feed: {enum: [full, light], description: What the wallet is reading just now.}
              behind:
                type: [string, "null"]
                description: While it is far behind the ledger, its progress and the time left, in words.
              csrf_token: {type: [string, "null"]}
            additionalProperties: false
    Error:
      description: Below status 500 the call changed nothing. Otherwise make it again.
      content:
        application/json:
          examples:
            DrawAnotherAmountReply: {$ref: "#/components/examples/DrawAnotherAmountReply"}
          schema: {$ref: "#/components/schemas/ErrorAnswer"}

  # These follow one invoice, in order. The `x-call` of each reply says who made the call, with which
  # parameters, and which example was its body. tests/api/api_examples.py makes the same calls.
  examples:
    SetTerms:
      summary: A bank sets a line's rate
      value: {"operation": "terms", "ref": "T-1", "counterparty": "exporter-0001", "details": {"rate": "6.5"}}
    SetTermsReply:
      summary: The terms are set
      x-call: {by: bank-01, operation: enterRequest, parameters: {wait: 60}, body: SetTerms}
      value:
        operation: "terms"
        ref: "T-1"
        amount: "0.00"
        counterparty: "exporter-0001"
        details: {"basis": "act/360", "fee": "0", "late_margin": "0", "rate": "6.5", "utc_offset": "+00:00"}
        status: "committed"
        approved_by: null
        entered_at: "2027-01-10T11:27:54.860Z"
        entered_by: "admin"
        reason: null
        receipt: {"position": 9}
        repeat: false
    Grant:
      summary: A bank raises a borrower's limit
      value: {"operation": "grant", "ref": "G-1", "amount": "50000.00", "counterparty": "exporter-0001"}
    GrantReply:
      summary: The grant has committed
      x-call: {by: bank-01, operation: enterRequest, parameters: {wait: 60}, body: Grant}
      value:
        operation: "grant"
        ref: "G-1"
        amount: "50000.00"
        counterparty: "exporter-0001"
        status: "committed"
        approved_by: null
        entered_at: "2027-01-10T11:27:54.956Z"
        entered_by: "admin"
        reason: null
        receipt: {"position": 10}
        repeat: false
    BorrowersLines:
      summary: A borrower's one line
      x-call: {by: exporter-0001, operation: listLines}
      value:
        borrowed:
          - available: "1050000.00"
            awaiting: "0.00"
            cut: "0.00"
            expired: false
            limit: "1050000.00"
            member: "bank-01"
            opening_limit: "1000000.00"
            paid_out: "0.00"
            set_off: "0.00"
            stopped: false
            terms: {"basis": "act/360", "fee": "0", "late_margin": "0", "rate": "6.5", "utc_offset": "+00:00"}
        lines: []
        totals:
          available: "0.00"
          awaiting: "0.00"
          cut: "0.00"
          exposure: "0.00"
          limit: "0.00"
          opening_limit: "0.00"
          paid_out: "0.00"
          set_off: "0.00"
          written_off: "0.00"
    DrawAndPay:
      summary: A borrower asks for money against an invoice
      value: {"ref": "INV-7", "amount": "10000.00", "counterparty": "bank-01", "details": {"due": "2027-03-11"}}
    DrawAndPayReply:
      summary: Both halves have committed, and the payment awaits the bank
      x-call: {by: exporter-0001, operation: drawAndPay, parameters: {wait: 60}, body: DrawAndPay}
      value:
        status: "final"
        draw:
          operation: "draw"
          ref: "INV-7"
          amount: "10000.00"
          counterparty: null
          status: "committed"
          approved_by: null
          conflict: false
          entered_at: "2027-01-10T11:27:56.554Z"
          entered_by: "admin"
          pair: {"counterparty": "bank-01", "details": {"due": "2027-03-11"}, "attempt": 0, "drawn": true}
          reason: null
          receipt: {"position": 11}
          repeat: false
        pay:
          operation: "pay"
          ref: "INV-7"
          amount: "10000.00"
          counterparty: "bank-01"
          details: {"due": "2027-03-11"}
          status: "committed"
          approved_by: null
          conflict: false
          entered_at: "2027-01-10T11:27:56.554Z"
          entered_by: "admin"
          pair: {"counterparty": "bank-01", "details": {"due": "2027-03-11"}, "attempt": 0, "drawn": true}
          payment: {"ref": "INV-7", "id": "P11-0", "status": "awaiting", "reason": null}
          reason: null
          receipt: {"position": 11}
          repeat: false
    AwaitingPayments:
      summary: The payments that await a bank
      x-call: {by: bank-01, operation: listPayments, parameters: {status: awaiting}}
      value:
        payments:
          - ref: "INV-7"
            id: "P11-0"
            amount: "10000.00"
            status: "awaiting"
            answer: null
            clerk_in_doubt: false
            decided_at: null
            decided_by: null
            due: "2027-03-11"
            from: "exporter-0001"
            from_role: "exporter"
            reason: null
            time: "2027-01-10T11:27:56.592Z"
            to: "bank-01"
        awaiting: 1
        decided_by: {}
        next_before: null
    Accept:
      summary: A bank accepts a payment
      value: {"ids": ["P11-0"], "value_date": "2026-12-11"}
    AcceptReply:
      summary: It is accepted, and the caller is to wire it
      x-call: {by: bank-01, operation: acceptPayments, parameters: {wait: 60}, body: Accept}
      value:
        status: "final"
        requests:
          - operation: "accept"
            ref: "P11-0"
            amount: "10000.00"
            counterparty: "exporter-0001"
            details: {"value_date": "2026-12-11"}
            status: "committed"
            approved_by: null
            conflict: false
            entered_at: "2027-01-10T11:27:58.133Z"
            entered_by: "admin"
            reason: null
            receipt: {"position": 12}
            repeat: false
            wire: {"message": "You accepted it, so you wire 10000.00 to exporter-0001, once.", "by": "you"}
    AcceptedPayment:
      summary: A payment that its bank has accepted
      x-call: {by: exporter-0001, operation: showPayment, parameters: {id: P11-0}}
      value:
        ref: "INV-7"
        id: "P11-0"
        amount: "10000.00"
        status: "accepted"
        answer: null
        clerk_in_doubt: false
        decided_at: "2027-01-10T11:27:58.176Z"
        decided_by: null
        due: "2027-03-11"
        from: "exporter-0001"
        from_role: "exporter"
        reason: null
        time: "2027-01-10T11:27:56.592Z"
        to: "bank-01"
    LookUp:
      summary: A payment, asked after by its reference
      x-call: {by: exporter-0001, operation: showRequest, parameters: {operation: pay, ref: INV-7}}
      value:
        operation: "pay"
        ref: "INV-7"
        amount: "10000.00"
        counterparty: "bank-01"
        details: {"due": "2027-03-11"}
        status: "committed"
        approved_by: null
        entered_at: "2027-01-10T11:27:56.554Z"
        entered_by: "admin"
        pair: {"counterparty": "bank-01", "details": {"due": "2027-03-11"}, "attempt": 0, "drawn": true}
        payment: {"ref": "INV-7", "id": "P11-0", "status": "accepted", "reason": null}
        reason: null
        receipt: {"position": 11}
    Payback:
      summary: A bank books a borrower's wire
      value:
        operation: "pay"
        ref: "WIRE-88"
        counterparty: "exporter-0001"
        details: {"invoice": "INV-7", "wired": "4054.17"}
    PaybackReply:
      summary: The wire has paid the interest, and 4,000.00 of principal
      x-call: {by: bank-01, operation: enterRequest, parameters: {wait: 60}, body: Payback}
      value:
        operation: "pay"
        ref: "WIRE-88"
        amount: "4000.00"
        counterparty: "exporter-0001"
        details: {"interest": "54.17", "loan": "P11-0", "value_date": "2027-01-10"}
        status: "committed"
        approved_by: null
        entered_at: "2027-01-10T11:28:01.222Z"
        entered_by: "admin"
        reason: null
        receipt: {"position": 13}
        repeat: false
    LoanWithAnInstalment:
      summary: A loan after one instalment
      x-call: {by: exporter-0001, operation: showLoan, parameters: {id: P11-0}}
      value:
        ref: "INV-7"
        id: "P11-0"
        status: "open"
        basis: "act/360"
        beyond_terms: "0.00"
        days_overdue: 0
        due: "2027-03-11"
        extensions: []
        fee: "0.00"
        fee_paid: "0.00"
        instalments:
          - ref: "WIRE-88"
            fees: "0.00"
            interest: "54.17"
            principal: "4000.00"
            time: "2027-01-10T11:28:01.265Z"
            undone_at: null
            value_date: "2027-01-10"
        interest: "54.17"
        interest_paid: "54.17"
        late_margin: "0"
        member: "bank-01"
        "on": "2027-01-10"
        outstanding: "6000.00"
        owed: "6000.00"
        principal: "10000.00"
        rate: "6.5"
        repaid: "4000.00"
        value_date: "2026-12-11"
    OpenLoans:
      summary: A bank's open loans
      x-call: {by: bank-01, operation: listLoans, parameters: {status: open}}
      value:
        loans:
          - ref: "INV-7"
            id: "P11-0"
            status: "open"
            member: "exporter-0001"
            "on": "2027-01-10"
            principal: "10000.00"
            repaid: "4000.00"
            outstanding: "6000.00"
            value_date: "2026-12-11"
            due: "2027-03-11"
            days_overdue: 0
            rate: "6.5"
            basis: "act/360"
            late_margin: "0"
            interest: "54.17"
            interest_paid: "54.17"
            fee: "0.00"
            fee_paid: "0.00"
            owed: "6000.00"
            beyond_terms: "0.00"
    Repay:
      summary: A borrower repays with the cash of a payback
      value: {"operation": "repay", "ref": "INV-7/1", "amount": "4000.00"}
    RepayReply:
      summary: The repayment has committed
      x-call: {by: exporter-0001, operation: enterRequest, parameters: {wait: 60}, body: Repay}
      value:
        operation: "repay"
        ref: "INV-7/1"
        amount: "4000.00"
        counterparty: null
        status: "committed"
        approved_by: null
        entered_at: "2027-01-10T11:28:04.299Z"
        entered_by: "admin"
        reason: null
        receipt: {"position": 14}
        repeat: false
    RepayTooMuch:
      summary: A borrower repays before the bank has booked its wire
      value: {"operation": "repay", "ref": "INV-7/2", "amount": "6000.00"}
    RepayTooMuchReply:
      summary: A refusal, which is final too
      x-call: {by: exporter-0001, operation: enterRequest, parameters: {wait: 60}, body: RepayTooMuch}
      value:
        operation: "repay"
        ref: "INV-7/2"
        amount: "6000.00"
        counterparty: null
        status: "refused"
        approved_by: null
        entered_at: "2027-01-10T11:28:04.363Z"
        entered_by: "admin"
        reason: {"code": "no_cash", "message": "The amount is more than the cash held in the pool."}
        receipt: {"position": 15}
        repeat: false
    Draw:
      summary: A borrower draws
      value: {"operation": "draw", "ref": "INV-8", "amount": "900.00"}
    DrawReply:
      summary: The draw has committed
      x-call: {by: exporter-0001, operation: enterRequest, parameters: {wait: 60}, body: Draw}
      value:
        operation: "draw"
        ref: "INV-8"
        amount: "900.00"
        counterparty: null
        status: "committed"
        approved_by: null
        entered_at: "2027-01-10T11:28:04.594Z"
        entered_by: "admin"
        reason: null
        receipt: {"position": 16}
        repeat: false
    DrawAnotherAmount:
      summary: The same reference with another amount, which is an error
      value: {"operation": "draw", "ref": "INV-8", "amount": "950.00"}
    DrawAnotherAmountReply:
      summary: The reference is taken, and the error has the request that holds it
      x-call: {by: exporter-0001, operation: enterRequest, parameters: {wait: 60}, body: DrawAnotherAmount}
      value:
        error:
          code: "conflict"
          message: "this reference was already used for another amount or counterparty, or other details"
          request:
            operation: "draw"
            ref: "INV-8"
            amount: "900.00"
            counterparty: null
            status: "committed"
            approved_by: null
            entered_at: "2027-01-10T11:28:04.594Z"
            entered_by: "admin"
            reason: null
            receipt: {"position": 16}
    Pay:
      summary: A borrower pays drawn cash to its bank
      value: {"operation": "pay", "ref": "INV-8", "amount": "900.00", "counterparty": "bank-01"}
    PayReply:
      summary: The payment awaits the bank
      x-call: {by: exporter-0001, operation: enterRequest, parameters: {wait: 60}, body: Pay}
      value:
        operation: "pay"
        ref: "INV-8"
        amount: "900.00"
        counterparty: "bank-01"
        status: "committed"
        approved_by: null
        entered_at: "2027-01-10T11:28:04.675Z"
        entered_by: "admin"
        payment: {"ref": "INV-8", "id": "P17-0", "status": "awaiting", "reason": null}
        reason: null
        receipt: {"position": 17}
        repeat: false
    AwaitingPayment:
      summary: A payment that awaits its bank
      x-call: {by: bank-01, operation: showPayment, parameters: {id: P17-0}}
      value:
        ref: "INV-8"
        id: "P17-0"
        amount: "900.00"
        status: "awaiting"
        answer: null
        clerk_in_doubt: false
        decided_at: null
        decided_by: null
        from: "exporter-0001"
        from_role: "exporter"
        reason: null
        time: "2027-01-10T11:28:05.106Z"
        to: "bank-01"
    Return:
      summary: A bank returns a payment
      value: {"ids": ["P17-0"]}
    ReturnReply:
      summary: It is returned
      x-call: {by: bank-01, operation: returnPayments, parameters: {wait: 60}, body: Return}
      value:
        status: "final"
        requests:
          - operation: "return"
            ref: "P17-0"
            amount: "900.00"
            counterparty: "exporter-0001"
            status: "committed"
            approved_by: null
            conflict: false
            entered_at: "2027-01-10T11:28:06.654Z"
            entered_by: "admin"
            reason: null
            receipt: {"position": 18}
            repeat: false
    LookUpAfterAReturn:
      summary: A payment that committed, and was then returned
      x-call: {by: exporter-0001, operation: showRequest, parameters: {operation: pay, ref: INV-8}}
      value:
        operation: "pay"
        ref: "INV-8"
        amount: "900.00"
        counterparty: "bank-01"
        status: "committed"
        approved_by: null
        entered_at: "2027-01-10T11:28:04.675Z"
        entered_by: "admin"
        payment: {"ref": "INV-8", "id": "P17-0", "status": "returned", "reason": null}
        reason: null
        receipt: {"position": 17}
        undone: {"code": "returned", "message": "The bank returned this payment.", "may_try_again": true}
    PresentBalances:
      summary: A borrower's balances
      x-call: {by: exporter-0001, operation: showBalances}
      value:
        available: "1043100.00"
        awaiting_approval: 0
        cash: "900.00"
        drawn: "6900.00"
        frozen: false
        in_flight: "0.00"
        ledger_reachable: true
        limit: "1050000.00"
        pending: 0
        reserved_cash: "0.00"
        reserved_room: "0.00"
    LatestDraw:
      summary: The latest draw, whose entry has the same form as an event
      x-call: {by: exporter-0001, operation: showHistory, parameters: {operation: draw, limit: 1}}
      value:
        entries:
          - operation: "draw"
            ref: "INV-8"
            amount: "900.00"
            counterparty: null
            status: "committed"
            approved_by: null
            balances: {"cash": "900.00", "drawn": "6900.00", "limit": "1050000.00"}
            change: {"cash": "900.00", "drawn": "900.00", "limit": "0.00"}
            entered_by: "admin"
            event_id: "4096-d60d37a713f500f6"
            reason: null
            receipt: {"position": 16}
            received: false
            sequence: 4096
            time: "2027-01-10T11:28:04.857Z"
        for_you: {}
        next_before: 4096
    AddApprover:
      summary: An administrator adds an approver
      value: {"name": "ben", "roles": ["approve"]}
    AddApproverReply:
      summary: The new clerk
      x-call: {by: exporter-0001, operation: addClerk, body: AddApprover}
      value: {"has_password": false, "has_token": false, "name": "ben", "roles": ["approve"]}
    NewToken:
      summary: A new token
      x-call: {by: exporter-0001, operation: issueToken, parameters: {name: ben}}
      value: {"token": "3bbfbd0c73eacd2ac42b5001e9772812a321146d8d7de5dda2eb3e7afaccb48a"}
    SetPolicy:
      summary: Requests above 10,000.00 need a second clerk
      value: {"approval_above": "10000.00"}
    SetPolicyReply:
      summary: The new policy
      x-call: {by: exporter-0001, operation: setPolicy, body: SetPolicy}
      value: {"approval_above": "10000.00"}
    LargeDraw:
      summary: A draw above the approval amount
      value: {"operation": "draw", "ref": "INV-9", "amount": "25000.00"}
    LargeDrawReply:
      summary: It awaits a second clerk, and the status is 202
      x-call: {by: exporter-0001, operation: enterRequest, body: LargeDraw}
      value:
        operation: "draw"
        ref: "INV-9"
        amount: "25000.00"
        counterparty: null
        status: "awaiting_approval"
        approved_by: null
        entered_at: "2027-01-10T11:28:11.836Z"
        entered_by: "admin"
        reason: null
        receipt: null
        repeat: false
    AwaitingApproval:
      summary: One request awaits approval
      x-call: {by: ben, operation: listApprovals}
      value:
        requests:
          - operation: "draw"
            ref: "INV-9"
            amount: "25000.00"
            counterparty: null
            status: "awaiting_approval"
            approved_by: null
            entered_at: "2027-01-10T11:28:11.836Z"
            entered_by: "admin"
            reason: null
            receipt: null
        count: 1
        next_after: null
    Approve:
      summary: An approver restates a request
      value: {"requests": [{"operation": "draw", "ref": "INV-9", "amount": "25000.00"}]}
    ApproveReply:
      summary: It is done
      x-call: {by: ben, operation: approve, body: Approve}
      value: {}

  schemas:
    ErrorAnswer:
      required: [error]
      properties:
        error:
          required: [code, message]
          properties:
            code: {$ref: "#/components/schemas/ErrorCode"}
            message: {type: string}
            request:
              $ref: "#/components/schemas/Request"
              description: For `conflict` and `undone`, the request that holds the reference.
            rows:
              description: For a spreadsheet, the first 1,000 of its `bad_rows`.
              type: array
              items:
                required: [row, problem]
                properties: {row: {type: integer, minimum: 0}, problem: {type: string}}
            cuts:
              description: For an extract that is `too_large`, the times at which to cut it into parts that fit.
              type: array
              items: {type: string}
            bad_rows: {type: integer, minimum: 0}
            may_leave_out: {type: boolean, description: "`bad_rows=leave_out` would take the rest."}
            lookalikes:
              description: The bad rows that `different_rows` would let in, in its form.
              type: string
            headings: {type: array, items: {type: string}}
            unit: {type: string, description: That in which the file's amounts were read.}
            was_confirmed: {type: boolean, description: Saved answers or columns took part in the reading.}
            needs_only_unit: {type: boolean, description: A stated `unit` would leave no question.}
            confirm: {type: string, description: For `needs_confirmation`. Send it back to answer.}
            questions:
              type: array
              items:
                required: [text, count, rows, choices, proposal]
                properties:
                  text: {type: string}
                  count: {type: integer, minimum: 0}
                  rows: {type: string, description: "The first that it concerns, as in `4,7-9`."}
                  choices: {type: array, items: {type: string}}
                  proposal: {type: [string, "null"], description: Null if `answers` must give one.}
          additionalProperties: false
    Amount:
      description: Dollars, exactly. Answers always have two decimals, and only changes a sign.
      type: string
      pattern: '^-?\d+(\.\d\d?)?$'
    Operation: {enum: [draw, repay, grant, release, pay, accept, return, return-release, stop, resume,
                       cut, write-off, terms, extend, reverse, cancel, write-back, refund, reprice,
                       list, bid, close, pledge]}
    Date: {description: From 1970 to 2148., type: string, pattern: '^\d{4}-\d\d-\d\d$'}
    Percent: {description: Up to 100., type: string, pattern: '^\d+(\.\d{1,4})?$'}
    Roles: {type: array, items: {enum: [view, enter, approve, administer, settle, audit]}}
    SignOnSettings:
      description: docs/integrators/sign-on.md says what each means.
      required: [issuer, client_id, groups]
      properties:
        issuer: {type: string}
        authority: {type: string}
        client_id: {type: string}
        client_secret: {type: string, description: "If absent, it stays unless the issuer, authority or client changes."}
        scopes: {type: array, items: {type: string}}
        name_claim: {type: string}
        groups_claim: {type: string}
        groups: {type: object, additionalProperties: {$ref: "#/components/schemas/Roles"}}
        approvers_amr: {type: array, items: {type: string}}
        approvers_acr: {type: array, items: {type: string}}
        audience: {type: string}
        token_groups_claim: {type: string}
        keep_passwords: {type: boolean}
      additionalProperties: false
    SecurityEvent:
      description: A line of the security log. It never holds an amount or a reference.
      required: [id, time, type, outcome, count, clerk, address, route, subject, roles, method, reason]
      properties:
        id: {type: integer, description: "It rises from line to line, with gaps."}
        time: {type: string}
        type:
          type: string
          description: docs/integrators/security-log.md lists them. A later release may add more.
        outcome: {enum: [success, failure]}
        count: {type: integer, description: How many such events the line stands for.}
        clerk: {type: [string, "null"], description: Who acted. Null for the operator and for strangers.}
        address: {type: [string, "null"]}
        route: {type: [string, "null"], description: "Such as `GET /v1/loans/{id}`."}
        subject: {type: [string, "null"], description: The clerk whom it was done to.}
        roles: {type: [array, "null"], items: {type: string}, description: "The subject's, afterwards."}
        method: {type: [string, "null"], description: How the caller tried to prove who it is.}
        reason: {type: [string, "null"], description: The code of the error.}
      additionalProperties: false
    Content:
      description: >
        A request is known by its operation and `ref`, in any case and width. All need an amount but
        `stop`, `resume`, `terms`, `extend` and `reprice`, which have none, those whose details imply it, and those that take their amount and
        counterparty from what their `ref` names. That is a payment's id for `accept`, `return` and
        `cancel`, a payback's `ref` for `reverse`, and a write-off's for `write-back`.
      required: [operation, ref]
      properties:
        operation:
          description: Lists of open requests and of rows show a `draw-and-pay` as one. An approval must name it so, or name both its halves.
          anyOf: [{$ref: "#/components/schemas/Operation"}, {const: draw-and-pay}]
        ref: {type: string, description: At most 64 bytes of UTF-8.}
        amount: {$ref: "#/components/schemas/Amount"}
        counterparty: {type: [string, "null"], description: "The member's name. A draw or repayment has none."}
        details: {$ref: "#/components/schemas/Details"}
    Details:
      description: What else a request says. An approver restates it as it is shown. A bid has a `rate`.
      allOf: [{$ref: "#/components/schemas/LoanDetails"}]
      properties:
        max_bids: {type: integer, description: For `list`.}
    Terms:
      properties:
        rate: {$ref: "#/components/schemas/Percent", description: For a year. Only this must be given.}
        basis: {enum: [act/360, act/365f], default: act/360}
        late_margin: {$ref: "#/components/schemas/Percent", description: Added to the rate from the due date on.}
        fee: {$ref: "#/components/schemas/Percent", description: Of each loan's principal.}
        tenor: {type: integer, description: The most days from a payment to its due date.}
        expiry: {$ref: "#/components/schemas/Date", description: The last day on which the line takes a payment.}
        utc_offset: {type: string, default: "+00:00", description: Where the line's days begin.}
    LoanDetails:
      description: The operation `terms` has those of Terms.
      allOf: [{$ref: "#/components/schemas/Terms"}]
      properties:
        due: {$ref: "#/components/schemas/Date", description: "For a `pay` to a bank, or `extend`."}
        value_date: {$ref: "#/components/schemas/Date", description: "For `accept` or a payback, the day of the wire. For `reprice`, the first day at the new rate."}
        loan: {type: string, description: "For a payback, `extend`, `write-off` or `reprice`, the loan's id."}
        invoice: {type: string, description: "Or else its payment's `ref`. The answer has `loan`."}
        loans: {type: array, items: {type: string}, description: "For a payback, in place of `loan`: the ids of those that it pays first, in this order."}
        invoices: {type: array, items: {type: string}, description: "Or else their payments' `ref`s. The answer has `loans`."}
        interest: {$ref: "#/components/schemas/Amount", description: What a payback's wire paid beside its amount.}
        fees: {$ref: "#/components/schemas/Amount", description: Likewise.}
        wired: {$ref: "#/components/schemas/Amount", description: "In place of a payback's amount, interest and fees, which it gets when it commits. Until then its `amount` is this sum too, and may be restated."}
        hold_surplus: {type: boolean, description: "With `wired`: what its loans do not take becomes the line's `credit`. If it names loans, it pays no others."}
        surplus: {$ref: "#/components/schemas/Amount", description: "In the answer, the part of the sum that pays no loan."}
        from_credit: {$ref: "#/components/schemas/Amount", description: "In place of `wired`: so much of the line's credit pays loans."}
        wired_back: {$ref: "#/components/schemas/Amount", description: "In place of `wired`: so much of the line's credit has gone back to the borrower."}
        waived: {$ref: "#/components/schemas/Amount", description: "In place of `wired`: so much of the named loans' fee, interest and principal is forgiven, in that order."}
        waived_interest: {$ref: "#/components/schemas/Amount", description: "Likewise, but only interest."}
        waived_fees: {$ref: "#/components/schemas/Amount", description: "Likewise, but only fees."}
        cause: {enum: [credit, wired_back, waiver, interest_waiver, fee_waiver], description: "In the answer to one of those five, once it has its parts."}
        new_rate: {$ref: "#/components/schemas/Percent", description: "For `reprice`, which needs `value_date` too. Without a loan it is for all that are open."}
        opening: {type: boolean, description: "For `accept`, with `value_date`: another system paid it out, so it has no fee and nobody wires it."}
        payback: {type: string, description: "For `reverse`, the payback's id. The wallet fills it in."}
    Row:
      allOf: [{$ref: "#/components/schemas/Content"}]
      required: [row, amount, status, reason, receipt]
      properties:
        row: {type: integer, minimum: 0}
        status:
          description: That of its request. Only a preview has `new`.
          enum: [new, conflict, awaiting_approval, pending, committed, refused, rejected]
        may_try_again:
          description: Only in a conflict. The request that holds the reference came to nothing, and no later try or upload has stated it otherwise.
          type: boolean
        payment: {$ref: "#/components/schemas/PaymentNow"}
        undone: {$ref: "#/components/schemas/Undone"}
        wire: {$ref: "#/components/schemas/Wire"}
        pair: {$ref: "#/components/schemas/Pair"}
        reason: {anyOf: [{$ref: "#/components/schemas/Reason"}, {type: "null"}]}
        receipt: {anyOf: [{$ref: "#/components/schemas/Receipt"}, {type: "null"}]}
    Request:
      allOf: [{$ref: "#/components/schemas/Content"}]
      required: [amount, counterparty, status, entered_at, entered_by, approved_by, receipt, reason]
      properties:
        status: {enum: [awaiting_approval, pending, committed, refused, rejected]}
        entered_at: {type: string, format: date-time}
        entered_by: {type: [string, "null"]}
        approved_by: {type: [string, "null"]}
        receipt: &receipt {anyOf: [{$ref: "#/components/schemas/Receipt"}, {type: "null"}]}
        reason: &reason {anyOf: [{$ref: "#/components/schemas/Reason"}, {type: "null"}]}
        payment: {$ref: "#/components/schemas/PaymentNow"}
        undone: {$ref: "#/components/schemas/Undone"}
        wire: {$ref: "#/components/schemas/Wire"}
        pair: {$ref: "#/components/schemas/Pair"}
        tries:
          description: >
            Only in a look-up of a reference that has been tried more than once. It has every try, the oldest
            first. A try that committed stands, whatever became of later ones, unless it has `undone`.
          type: array
          items:
            required: [try, operation, amount, status, receipt, reason]
            properties:
              try: {type: integer, minimum: 1}
              operation: {$ref: "#/components/schemas/Operation"}
              amount: {$ref: "#/components/schemas/Amount"}
              counterparty: {type: [string, "null"]}
              details: {$ref: "#/components/schemas/Details"}
              status: {enum: [awaiting_approval, pending, committed, refused, rejected]}
              entered_by: {type: [string, "null"]}
              approved_by: {type: [string, "null"]}
              receipt: *receipt
              reason: *reason
              payment: {$ref: "#/components/schemas/PaymentNow"}
              undone: {$ref: "#/components/schemas/Undone"}
        may_repay_again: {const: true, description: "A later draw under this repayment's `ref` has come back, so `try_again` would repay afresh."}
        reversal:
          description: A committed `reverse` is `pending` until the borrower's wallet has given the cash back.
          required: [status, message]
          properties: {status: {enum: [pending, done]}, message: {type: string}}
        clerk_removed: {const: true, description: "Only in the lists of open requests. The clerk who entered it has been removed since."}
        declined_by:
          description: Only while it is pending. This clerk has rejected or withdrawn it, which the ledger has yet to record.
          type: string
        waits:
          description: Only while it is open after a recovery of the ledger. A sentence that says what holds it back.
          type: string
    Pair:
      description: Either half of a draw-and-pay has it. History has it in `for_you`, for halves that failed.
      required: [attempt, counterparty, drawn]
      properties:
        attempt: {type: integer, description: The two halves of one try have the same `ref` and `attempt`.}
        counterparty: {type: string, description: The bank that is to pay out.}
        details: {$ref: "#/components/schemas/LoanDetails"}
        drawn: {type: boolean, description: "The draw has committed, and its cash has not since been repaid or spent on something else."}
    Wire:
      description: >
        Who wires the real money. An acceptance has it when it is entered or asked after. It is `nobody`
        unless the acceptance has committed, and once its loan is repaid or written off. Pass one that is `unknown` to an administrator. A wallet that
        would say `you`, and is not level with the ledger, answers `catching_up` instead.
      required: [by, message]
      properties:
        by: {enum: [you, another, unknown, nobody, hub]}
        message: {type: string}
    Account:
      description: "It has an `iban`, or else a `number` with a `bic` or `routing`."
      type: object
      required: [holder]
      properties:
        holder: {type: string}
        iban: {type: string}
        number: {type: string}
        bic: {type: string}
        routing: {type: string, description: "An ABA routing number."}
        town: {type: string}
        country: {type: string, description: "Two letters, with `town`."}
      additionalProperties: false
    Hub:
      type: object
      required: ["on", accounts]
      properties:
        "on": {type: boolean}
        accounts: {type: array, items: {$ref: "#/components/schemas/Account"}}
      additionalProperties: false
    HubSettings:
      type: object
      required: [accounts]
      properties:
        accounts: {type: array, minItems: 1, maxItems: 10, items: {$ref: "#/components/schemas/Account"}, description: "The bank's own. Wires go from the first, and statements of any are matched."}
        doubts_since: {type: string, description: "A date or a time. Earlier acceptances from then on get `unknown` orders, if a restore has left them in doubt."}
      additionalProperties: false
    AccountChange:
      type: object
      required: [member, accounts]
      properties:
        member: {type: string}
        accounts: {type: array, maxItems: 10, items: {$ref: "#/components/schemas/Account"}, description: "Wires go to the first, and credits may come from any."}
      additionalProperties: false
    AccountChanges:
      type: object
      required: [changes]
      properties:
        changes: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/AccountChange"}}
      additionalProperties: false
    AccountProposal:
      type: object
      required: [accounts, by]
      properties:
        accounts: {type: array, items: {$ref: "#/components/schemas/Account"}}
        by: {type: string, description: "A clerk, or `(restore)` for those that a restored store had."}
        revision: {type: integer, description: "Given if one of these IBANs or numbers has also been proposed with another bank or holder. It names this proposal and no other."}
      additionalProperties: false
    Borrower:
      type: object
      required: [member, accounts, proposed_by, approved_by, proposal]
      properties:
        member: {type: string}
        accounts: {type: array, items: {$ref: "#/components/schemas/Account"}}
        proposed_by: {type: [string, "null"]}
        approved_by: {type: [string, "null"]}
        proposal: {anyOf: [{$ref: "#/components/schemas/AccountProposal"}, {type: "null"}]}
      additionalProperties: false
    Borrowers:
      type: object
      required: [borrowers]
      properties:
        borrowers: {type: array, items: {$ref: "#/components/schemas/Borrower"}}
      additionalProperties: false
    WireOrderStatus: {enum: [ready, sent, confirmed, rejected, unknown, cancelled]}
    WireOrderAttention:
      description: "What keeps an order that is ready out of a file, or is wrong with one that has gone."
      type: object
      required: [code, message]
      properties:
        code: {enum: [no_account, called_off, closed, lost, withheld]}
        message: {type: string}
      additionalProperties: false
    WireOrder:
      type: object
      required: [id, status, revision, payment, member, ref, amount, accepted_at, message, attention, file, account, bank_status, debit]
      properties:
        id: {type: string, description: "Its EndToEndId. It is the same in every store, and after a recovery."}
        status: {$ref: "#/components/schemas/WireOrderStatus"}
        revision: {type: integer, description: "Rises with each change of status, and with each thing that the bank says of it."}
        payment: {type: string}
        member: {type: string}
        ref: {type: string, description: "The payment's."}
        amount: {$ref: "#/components/schemas/Amount"}
        accepted_at: {type: string, format: date-time}
        message: {type: [string, "null"], description: "Why it has this status."}
        attention: {anyOf: [{$ref: "#/components/schemas/WireOrderAttention"}, {type: "null"}]}
        file: {type: [string, "null"], description: "The `ref` of the file that has it."}
        account: {anyOf: [{$ref: "#/components/schemas/Account"}, {type: "null"}]}
        bank_status: {type: [string, "null"], description: "The last in a status report, such as ACCP."}
        debit: {type: [string, "null"], description: "The id of the entry that confirmed it."}
      additionalProperties: false
    WireOrders:
      type: object
      required: [orders]
      properties:
        orders: {type: array, items: {$ref: "#/components/schemas/WireOrder"}}
      additionalProperties: false
    WireOrderPage:
      type: object
      required: [orders, counts, next_before]
      properties:
        orders: {type: array, items: {$ref: "#/components/schemas/WireOrder"}}
        counts: {type: object, additionalProperties: {type: integer}, description: "Of all, by status."}
        next_before: {type: [integer, "null"]}
      additionalProperties: false
    WireOrderRevision:
      type: object
      required: [id, revision]
      properties:
        id: {type: string}
        revision: {type: integer}
      additionalProperties: false
    Resolution:
      type: object
      required: [as, orders]
      properties:
        as: {enum: [wired, not_wired, send], description: "They become `confirmed`, `rejected` or `ready`."}
        orders: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/WireOrderRevision"}}
      additionalProperties: false
    WireFileStatus: {enum: [unmarked, given, withheld], description: "A file stays `unmarked` until the hub has asked for it after its mark committed."}
    WireFileName:
      type: object
      required: [ref]
      properties:
        ref: {type: string, description: "The hub's own name for the file."}
        must_be_new: {type: boolean, description: "For a person: refuse with `conflict` a `ref` under which a file has been given. A program leaves it out, so that it can repeat its call."}
      additionalProperties: false
    WireFile:
      type: object
      required: [ref, status, message_id, taken_by, taken_at, count, total]
      properties:
        ref: {type: string}
        status: {$ref: "#/components/schemas/WireFileStatus"}
        message_id: {type: [string, "null"], description: "Its MsgId. Null if it has no orders."}
        taken_by: {type: string}
        taken_at: {type: string, format: date-time}
        count: {type: integer}
        total: {$ref: "#/components/schemas/Amount"}
      additionalProperties: false
    WireFilePage:
      type: object
      required: [files, counts, next_before]
      properties:
        files: {type: array, items: {$ref: "#/components/schemas/WireFile"}}
        counts: {type: object, additionalProperties: {type: integer}, description: "Of all, by status."}
        next_before: {type: [integer, "null"]}
      additionalProperties: false
    TakenWireFile:
      type: object
      required: [ref, status, message_id, taken_by, taken_at, count, total, orders, xml]
      properties:
        ref: {type: string}
        status: {$ref: "#/components/schemas/WireFileStatus"}
        message_id: {type: [string, "null"], description: "Its MsgId. Null if it has no orders."}
        taken_by: {type: string}
        taken_at: {type: string, format: date-time}
        count: {type: integer}
        total: {$ref: "#/components/schemas/Amount"}
        orders: {type: array, items: {type: string}}
        xml: {type: [string, "null"], description: "Null if no order was ready."}
      additionalProperties: false
    SendersIds:
      type: object
      required: [message, batch, instruction, end_to_end, uetr]
      properties:
        message: {type: [string, "null"]}
        batch: {type: [string, "null"]}
        instruction: {type: [string, "null"]}
        end_to_end: {type: [string, "null"]}
        uetr: {type: [string, "null"]}
      additionalProperties: false
    NamedInvoice:
      type: object
      required: [names, amount]
      properties:
        names: {type: array, items: {type: string}}
        amount: {type: [string, "null"]}
      additionalProperties: false
    Movement:
      description: "An entry of a statement, or one transaction of an entry that has several."
      type: object
      required: [account, statement, direction, amount, currency, booked, reversal, value_date, bank_refs, ids, party, party_account, invoices, remittance, remark]
      properties:
        account: {type: string}
        statement: {type: [string, "null"]}
        direction: {enum: [credit, debit]}
        amount: {type: string, description: "It may have up to five decimals."}
        currency: {type: string}
        booked: {type: boolean}
        reversal: {type: boolean, description: "Or a return."}
        value_date: {type: [string, "null"]}
        bank_refs: {type: array, items: {type: string}}
        ids: {$ref: "#/components/schemas/SendersIds"}
        party: {type: [string, "null"]}
        party_account: {type: [string, "null"]}
        invoices: {type: array, items: {$ref: "#/components/schemas/NamedInvoice"}}
        remittance: {type: array, items: {type: string}}
        remark: {type: [string, "null"]}
      additionalProperties: false
    BankStatus:
      type: object
      required: [scope, ids, code, reasons, remark]
      properties:
        scope: {enum: [message, batch, transfer]}
        ids: {$ref: "#/components/schemas/SendersIds"}
        code: {type: string}
        reasons: {type: array, items: {type: string}}
        remark: {type: [string, "null"]}
      additionalProperties: false
    BankFileKind: {enum: [camt.053, camt.054, pain.002]}
    BankFileItem:
      type: object
      properties:
        movement: {$ref: "#/components/schemas/Movement"}
        status: {$ref: "#/components/schemas/BankStatus"}
      additionalProperties: false
    BankFilePreview:
      type: object
      required: [kind, message_id, items]
      properties:
        kind: {$ref: "#/components/schemas/BankFileKind"}
        message_id: {type: [string, "null"]}
        items: {type: array, items: {$ref: "#/components/schemas/BankFileItem"}}
      additionalProperties: false
    BankFileResult:
      type: object
      required: [kind, message_id, items, repeated, confirmed, booked, rejected, noted, waiting]
      properties:
        kind: {$ref: "#/components/schemas/BankFileKind"}
        message_id: {type: [string, "null"]}
        items: {type: integer, description: "The sum of the other counts, without `awaiting_approval`."}
        repeated: {type: integer}
        confirmed: {type: integer}
        booked: {type: integer, description: "Credits whose paybacks were entered."}
        awaiting_approval: {type: integer, description: "Those among `booked` that a second clerk has yet to approve."}
        rejected: {type: integer}
        noted: {type: integer, description: "Statuses that changed the status of no order."}
        waiting: {type: integer}
      additionalProperties: false
    BankEntryStatus: {enum: [waiting, booking, booked, matched, dismissed], description: "A credit is `booking` until its paybacks are final. A debit that confirmed orders is `matched`."}
    BankEntryReason:
      type: object
      required: [code, message]
      properties:
        code:
          enum: [other_account, pending, currency, reversal, returned, lump, no_reference, maybe_a_repeat, unknown_payer,
                 unknown_invoice, ambiguous, no_date, too_early, settled, not_bookable, payback_failed, rest,
                 unknown_order, other_amount, second_debit, earlier_attempt, called_off, gainsaid]
        message: {type: string}
      additionalProperties: false
    BankEntry:
      type: object
      required: [id, status, read_at, reason, movement, rejection, order, member, decided_by, paybacks]
      properties:
        id: {type: string}
        status: {$ref: "#/components/schemas/BankEntryStatus"}
        read_at: {type: string, format: date-time}
        reason: {anyOf: [{$ref: "#/components/schemas/BankEntryReason"}, {type: "null"}]}
        movement: {anyOf: [{$ref: "#/components/schemas/Movement"}, {type: "null"}]}
        rejection: {anyOf: [{$ref: "#/components/schemas/BankStatus"}, {type: "null"}]}
        order: {type: [string, "null"]}
        member: {type: [string, "null"], description: "Whose account a credit came from."}
        decided_by: {type: [string, "null"]}
        paybacks: {type: array, items: {$ref: "#/components/schemas/Request"}}
        unbooked: {$ref: "#/components/schemas/Amount", description: "Of a credit in dollars."}
      additionalProperties: false
    BankEntries:
      type: object
      required: [entries]
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/BankEntry"}}
      additionalProperties: false
    BankEntryPage:
      type: object
      required: [entries, counts, next_before]
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/BankEntry"}}
        counts: {type: object, additionalProperties: {type: integer}, description: "Of all, by status."}
        next_before: {type: [integer, "null"]}
      additionalProperties: false
    BankEntryIds:
      type: object
      required: [ids]
      properties:
        ids: {type: array, minItems: 1, maxItems: 1000, items: {type: string}}
      additionalProperties: false
    BookingPart:
      type: object
      required: [member, amount]
      properties:
        member: {type: string}
        amount: {$ref: "#/components/schemas/Amount"}
        details: {$ref: "#/components/schemas/LoanDetails", description: "Without `wired`. By default it has the statement's value date, and `hold_surplus`."}
      additionalProperties: false
    Booking:
      type: object
      required: [parts]
      properties:
        parts: {type: array, minItems: 1, maxItems: 200, items: {$ref: "#/components/schemas/BookingPart"}}
        after_paybacks: {type: integer, default: 0, description: "How many paybacks the entry has. So a call that is sent again adds none."}
      additionalProperties: false
    PaymentNow:
      description: >
        Where a committed payment to a bank stands. The entries of its acceptance or return have it
        too. A statement gives it as of its end, with `awaiting` for any undecided one, and no `reason`.
      required: [id, ref, status]
      properties:
        id: {type: [string, "null"], description: Null until the wallet has read the payment's seal.}
        ref: {type: string}
        status: {$ref: "#/components/schemas/PaymentStatus"}
        reason: {enum: &objections [over_line, stopped, over_tenor, expired, cancelled, null]}
      additionalProperties: false
    Undone:
      description: >
        Present if the request committed but has failed its purpose: a payment is `returning` or
        `returned`, a release was `not_kept` in full, or the line was `resumed` after a stop or
        `stopped` after a resumption, or a correction undid it.
        Entries of history have only the first three.
      required: [code, message, may_try_again]
      properties:
        code: {enum: [returning, returned, not_kept, resumed, stopped, reversed, cancelled, written_back]}
        message: {type: string}
        may_try_again: {type: boolean}
    Receipt:
      description: The place in the ledger of the transaction, which requests may share.
      type: object
      required: [position]
      properties: {position: {type: integer, minimum: 0}}
    Reason:
      type: object
      required: [code, message]
      properties:
        code:
          description: "`overtaken` comes with the status `rejected`, but nobody said no: send the request again with `try_again`."
          enum: [no_room, no_debt, no_cash, frozen, suspended, rejected, withdrawn, overtaken, conflict,
                 auction_closed, auction_full, not_allowed, no_change, accepted_by_another, paid_out_before, cancelled,
                 wired_by_hub, closed, not_entered]
        message: {type: string}
        overtaken:
          const: true
          description: Set with the code `overtaken`. Before format 4 that code is `withdrawn`, and only the store that withdrew the request sets this.
    Balances:
      required: [limit, drawn, cash]
      properties:
        limit: {$ref: "#/components/schemas/Amount"}
        drawn: {$ref: "#/components/schemas/Amount"}
        cash: {$ref: "#/components/schemas/Amount"}
    Entry:
      required: [sequence, time, operation, received, ref, amount, counterparty, status,
                 entered_by, approved_by, receipt, reason, change, balances]
      properties:
        sequence: {type: integer, description: "Rises, with gaps."}
        event_id: {type: string, description: Give it as `after` to go on from this entry. A statement leaves it out.}
        time: {type: string, format: date-time}
        reversal: {enum: [pending, done], description: Only if it was reversed.}
        operation: {anyOf: [{$ref: "#/components/schemas/Operation"}, {const: opening}]}
        received: {type: boolean, description: The counterparty sent it.}
        ref: {type: [string, "null"]}
        amount: {$ref: "#/components/schemas/Amount"}
        counterparty: {type: [string, "null"]}
        details: {$ref: "#/components/schemas/Details"}
        payment: {$ref: "#/components/schemas/PaymentNow"}
        undone: {$ref: "#/components/schemas/Undone"}
        status: {enum: [committed, refused, rejected]}
        entered_by: {type: [string, "null"]}
        approved_by: {type: [string, "null"]}
        receipt: *receipt
        reason: *reason
        change: {$ref: "#/components/schemas/Balances"}
        balances: {$ref: "#/components/schemas/Balances", description: After it.}
      additionalProperties: false
    Entered:
      allOf: [{$ref: "#/components/schemas/Request"}]
      required: [repeat, conflict]
      properties:
        repeat: {type: boolean, description: It had been entered before.}
        conflict:
          type: boolean
          description: Another request used the reference first, and this is that one.
    LineAmounts:
      required: [limit, paid_out, awaiting, cut, available, opening_limit]
      properties:
        limit: {$ref: "#/components/schemas/Amount", description: "Granted, less the releases that the bank kept."}
        paid_out: {$ref: "#/components/schemas/Amount", description: "Accepted, less what the bank paid back, if above zero."}
        set_off: {$ref: "#/components/schemas/Amount", description: "What the bank paid back beyond that. Between two banks, the lender has itself borrowed it."}
        awaiting: {$ref: "#/components/schemas/Amount", description: Undecided payments that count against the line.}
        cut: {$ref: "#/components/schemas/Amount", description: "The part of `limit` that is called back, and not yet released."}
        available: {$ref: "#/components/schemas/Amount", description: The largest payment that would be within the line.}
        opening_limit: {$ref: "#/components/schemas/Amount", description: The part of `limit` that a test genesis gave.}
        written_off: {$ref: "#/components/schemas/Amount", description: A part of `paid_out`. Only the lender has it.}
        exposure: {$ref: "#/components/schemas/Amount", description: "`paid_out` less `written_off`, if above zero. Only the lender has it."}
        reversing: {$ref: "#/components/schemas/Amount", description: "If there is any, the cash of reversed paybacks that the borrower has yet to give back."}
        credit: {$ref: "#/components/schemas/Amount", description: "If there is any, what the bank holds of wires that were too large."}
    Line:
      allOf: [{$ref: "#/components/schemas/LineAmounts"}]
      required: [member, stopped]
      properties:
        member: {type: string, description: The other side.}
        stopped: {type: boolean}
        terms: {$ref: "#/components/schemas/Terms", description: If it has any.}
        expired: {type: boolean, description: Only with `terms`.}
      unevaluatedProperties: false
    Payment:
      required: [id, from, from_role, to, ref, amount, time, status, reason, decided_at, decided_by, clerk_in_doubt, answer]
      properties:
        id: {type: string, description: "Its place in the ledger, such as P1042-0. Both sides have the same."}
        from: {type: string}
        from_role: {enum: [bank, exporter]}
        to: {type: string}
        ref: {type: [string, "null"], description: Null if it was received before the ledger's format 2.}
        amount: {$ref: "#/components/schemas/Amount"}
        time: {type: string, format: date-time}
        status: {$ref: "#/components/schemas/PaymentStatus"}
        due: {$ref: "#/components/schemas/Date", description: "If it has one. Accepting the payment agrees to it, and an extension of its loan changes it."}
        reason: {enum: *objections, description: "Why it goes back, unless a clerk simply returned it."}
        decided_at: {type: [string, "null"]}
        decided_by: {type: [string, "null"], description: "At the bank, the clerk who accepted, returned or cancelled it, if known."}
        clerk_in_doubt: {type: boolean, description: "The clerk of its acceptance was removed or is unknown, so nobody is told to wire it."}
        answer:
          description: The bank's own acceptance or return, while that is pending or awaits approval.
          anyOf: [{$ref: "#/components/schemas/Request"}, {type: "null"}]
      additionalProperties: false
    Loan:
      required: [id, ref, member, "on", status, principal, repaid, outstanding, value_date, due, days_overdue,
                 rate, basis, late_margin, interest, interest_paid, fee, fee_paid, owed, beyond_terms]
      properties:
        id: {type: string, description: Its payment's.}
        ref: {type: [string, "null"]}
        member: {type: string, description: The other side.}
        "on": {$ref: "#/components/schemas/Date", description: The day of these figures.}
        status: {enum: [open, overdue, written_off, repaid, cancelled], description: Only a bank knows that one is written off.}
        written_off: {$ref: "#/components/schemas/Amount", description: "At a bank, the part of `outstanding` that is, if any."}
        principal: {$ref: "#/components/schemas/Amount"}
        repaid: {$ref: "#/components/schemas/Amount"}
        outstanding: {$ref: "#/components/schemas/Amount"}
        value_date: {$ref: "#/components/schemas/Date", description: The first day of interest.}
        due: {type: [string, "null"]}
        days_overdue: {type: integer, minimum: 0}
        rate: {type: [string, "null"]}  # The one in force on that day.
        basis: {type: [string, "null"]}
        late_margin: {type: [string, "null"]}
        interest: {$ref: "#/components/schemas/Amount", description: "All that accrued before `on`, paid or not."}
        interest_paid: {$ref: "#/components/schemas/Amount"}
        fee: {$ref: "#/components/schemas/Amount"}
        fee_paid: {$ref: "#/components/schemas/Amount"}
        owed: {$ref: "#/components/schemas/Amount", description: The wire that would settle it on that day.}
        beyond_terms: {$ref: "#/components/schemas/Amount", description: "Interest and fees that were paid beyond what it charges. They lower `owed`, unless it charges none of that kind."}
        principal_waived: {$ref: "#/components/schemas/Amount", description: "If there is any. It is no part of `repaid`."}
        interest_waived: {$ref: "#/components/schemas/Amount", description: "Likewise, and no part of `interest_paid`."}
        fee_waived: {$ref: "#/components/schemas/Amount", description: "Likewise, and no part of `fee_paid`."}
    PaymentStatus:
      description: Only one that is `awaiting` can be accepted. One that is `returning` goes back unasked.
      enum: [awaiting, returning, accepted, returned]
    Sum:
      required: [count, total]
      properties: {count: {type: integer, minimum: 0}, total: {$ref: "#/components/schemas/Amount"}}
    Totals:
      description: All but the first two are there only if the file has such rows.
      required: [draws, repayments]
      properties:
        draws: {$ref: "#/components/schemas/Sum"}
        repayments: {$ref: "#/components/schemas/Sum"}
        grants: {$ref: "#/components/schemas/Sum"}
        releases: {$ref: "#/components/schemas/Sum"}
        payments: {$ref: "#/components/schemas/Sum"}
        acceptances: {$ref: "#/components/schemas/Sum"}
        returns: {$ref: "#/components/schemas/Sum"}
        returned_releases: {$ref: "#/components/schemas/Sum"}
        stops: {$ref: "#/components/schemas/Sum"}
        resumptions: {$ref: "#/components/schemas/Sum"}
        cuts: {$ref: "#/components/schemas/Sum"}
        write_offs: {$ref: "#/components/schemas/Sum"}
        terms: {$ref: "#/components/schemas/Sum"}
        extensions: {$ref: "#/components/schemas/Sum"}
        reversals: {$ref: "#/components/schemas/Sum"}
        cancellations: {$ref: "#/components/schemas/Sum"}
        write_backs: {$ref: "#/components/schemas/Sum"}
        repricings: {$ref: "#/components/schemas/Sum"}
    Import:
      type: object
      allOf: [{$ref: "#/components/schemas/Totals"}]
      required: [id, name, retry, entered_by, entered_at, rows, awaiting_approval,
                 awaiting_from_others, left_out, pending, committed, refused, rejected, conflicts,
                 payments_awaiting, payments_accepted, payments_returned, releases_not_kept,
                 undone, lines_switched_back, accepted_by_others]
      properties:
        id: {type: string}
        name: {type: string}
        entered_by: {type: string}
        entered_at: {type: string, format: date-time}
        retry: {type: boolean, description: It asks afresh for rows of another import.}
        rows: {type: integer, minimum: 0, description: A draw-and-pay is one.}
        tried_again_in: {type: string, description: The id of an unfinished retry that has some of its rows.}
        left_out: {type: integer, minimum: 0, description: "Bad rows that were not entered, and are not in `rows`."}
        awaiting_approval: {type: integer, minimum: 0}
        awaiting_from_others:
          type: integer
          minimum: 0
          description: The part of `awaiting_approval` that another clerk had entered first.
        pending: {type: integer, minimum: 0}
        committed: {type: integer, minimum: 0}
        refused: {type: integer, minimum: 0}
        rejected: {type: integer, minimum: 0}
        conflicts: {type: integer, minimum: 0}
        payments_awaiting: {type: integer, minimum: 0, description: This and the next six are parts of `committed`.}
        payments_accepted: {type: integer, minimum: 0}
        payments_returned: {type: integer, minimum: 0, description: With those that are `returning`.}
        releases_not_kept: {type: integer, minimum: 0}
        undone: {type: integer, minimum: 0, description: "Paybacks that were reversed, and write-offs that were undone."}
        lines_switched_back: {type: integer, minimum: 0, description: "Lines that are not as its last `stop` or `resume` of them left them."}
        accepted_for_hub: {type: integer, description: "Those of `accepted_by_others` that the payment hub wires, if any."}
        accepted_by_others:
          type: integer
          minimum: 0
          description: Acceptances that are not the caller's to wire, since `wire.by` is not `you`.
    Member:
      type: object
      required: [name, role, suspended, locked, retired]
      properties:
        name: {type: string}
        role: {enum: [bank, exporter]}
        suspended: {type: boolean}
        locked: {type: boolean, description: "In a session's party, also if this wallet's key has been replaced."}
        retired: {type: boolean}
    Clerk:
      required: [name, roles, has_password, has_token]
      properties:
        name: {type: string}
        roles: {$ref: "#/components/schemas/Roles"}
        has_password: {type: boolean}
        has_token: {type: boolean}
        signs_on: {type: boolean, description: Its roles and credentials come from the identity provider.}
      additionalProperties: false
    Document:
      description: A file that members pass on unchanged. docs/developers/formats.md lists the kinds.
      required: [format]
      properties:
        format: {type: string, pattern: '^pledger-[a-z-]+/[12]$'}
    Act:
      required: [act, description, expires]
      properties:
        act: {type: integer, description: "Its id, which is random and is used once."}
        expires: {type: string}
        description: {type: string}
        effect: {type: string, description: "What it does to the bound on old disks, if it sets or caps that, or the end of a period that it calls off."}
        own_share:
          type: string
          description: When a raise is reviewed or signed, what this bank's opening in it takes up.
        newcomers:
          type: array
          description: When a proposal is reviewed or signed, each member or validator that it brings keys for, with their fingerprint.
          items:
            type: object
            required: [name, fingerprint]
            properties:
              name: {type: string}
              fingerprint: {type: string}
    OpenProposal:
      allOf: [{$ref: "#/components/schemas/Act"}]
      required: [hash, posted_by, signed, needed]
      properties:
        hash: {type: string, description: It stands for the whole of the proposal.}
        posted_by: {type: string}
        signed: {type: array, items: {type: string}}
        needed: {type: integer}
        problem: {type: string, description: Why this wallet would not sign it now.}
        enacted: {type: boolean, description: Only in the answer to a signature.}
    Period:
      required: [seal, act, time, too_soon, closes_sum]
      properties:
        seal: {type: integer}
        act: {type: integer}
        time: {type: string}
        too_soon: {type: boolean, description: No bank gives its share for it.}
        closes_sum: {type: boolean, description: "`new-sum` named it, so its shares are the last shares of a sum."}
    Offer:
      type: object
      required: [bank, rate, position]
      properties:
        bank: {type: string}
        rate: {type: string}
        position: {type: integer}
    Auction:
      description: Only the seller and the bank that made a bid see it, and its award.
      required: [id, seller, invoice, face_value, max_bids, bid_count, closed, bids, award]
      properties:
        id: {type: string}
        seller: {type: string}
        invoice: {type: string}
        face_value: {$ref: "#/components/schemas/Amount"}
        max_bids: {type: integer}
        bid_count: {type: [integer, "null"], description: Null once it is closed.}
        closed: {type: boolean}
        bids: {type: array, items: {$ref: "#/components/schemas/Offer"}}
        award: {anyOf: [{$ref: "#/components/schemas/Offer"}, {type: "null"}]}
    ErrorCode:
      enum:
        - bad_amount # 400
        - bad_consent # 400
        - bad_counterparty # 400
        - bad_document # 400
        - bad_key # 400
        - bad_name # 400
        - bad_operation # 400
        - bad_proposal # 400
        - bad_ref # 400
        - bad_request # 400
        - weak_password # 400
        - bad_credentials # 401
        - not_signed_in # 401
        - bad_csrf_token # 403
        - forbidden # 403
        - locked # 403
        - not_a_member # 403
        - not_allowed # 403
        - own_request # 403
        - not_found # 404
        - unknown_member # 404
        - method_not_allowed # 405
        - act_refused # 409
        - auction_closed # 409
        - auction_full # 409
        - conflict # 409
        - lookalike # 409
        - last_administrator # 409
        - name_taken # 409
        - needs_consent # 409
        - no_change # 409
        - not_awaiting_approval # 409
        - not_deployed # 409
        - old_format # 409
        - out_of_turn # 409
        - over_line # 409
        - reading_changed # 409
        - rejected # 409
        - recovered # 409
        - restored # 409
        - too_soon # 409
        - undone # 409
        - wrong_ledger # 409
        - upload_too_slow # 408
        - body_too_large # 413
        - too_large # 413
        - bad_opening # 422
        - bad_registry # 422
        - bad_rows # 422
        - bad_share # 422
        - bad_signature # 422
        - columns_unclear # 422
        - needs_confirmation # 422
        - figures_needed # 422
        - figures_differ # 422
        - encoding_unclear # 422
        - false_receipt # 422
        - missing_share # 422
        - no_rows # 422
        - number_format_unclear # 422
        - sheet_unclear # 422
        - total_too_large # 422
        - under_signed # 422
        - unreadable_text # 422
        - unreadable_workbook # 422
        - throttled # 429
        - internal # 500
        - no_answer # 500
        - busy # 503
        - catching_up # 503
        - ledger_unreachable # 503
        - no_leader # 503
        - provider_failed # 503
        - storage # 503
        - too_many_pending # 503
        # These come from the HTTP server, before or after a route.
        - bad_http # 400
        - header_too_large # 431
        - too_many_connections # 503
