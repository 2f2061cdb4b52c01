openapi: 3.1.0
info:
  title: Corvane controller
  version: "1"
  description: >
    Live patching of a show. api.md explains it. Outputs and channels count from 1. Version 1 will only gain paths
    and fields. Any request may be answered with an Error: 307 from a standby, with the leader in Location;
    400 malformed; 401 no token or a wrong one; 403 not allowed; 404 no such name; 413 too long a body;
    429 too many of your reads are waiting, or too many wrong tokens; 503 no leader just now.
servers: [{ url: "http://127.0.0.1:8480" }]
security: [{}, { token: [] }]

paths:
  /api/v1:
    get:
      summary: Who you are, and every endpoint
      x-needs: stranger
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Index" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/openapi.yaml:
    get:
      summary: This file
      x-needs: stranger
      responses:
        "200": { description: OK, content: { application/yaml: {} } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/controller:
    get:
      summary: This controller, whether or not it leads
      x-needs: viewer
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Controller" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/controller/lead:
    post:
      summary: Has this controller take over, if it awaits the command. It is 503 until it leads, and while it hears another store's leader
      x-needs: operator
      responses:
        "200": { description: It leads, content: { application/json: { schema: { $ref: "#/components/schemas/Controller" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/streams:
    get:
      summary: The show's streams, those that others announce by SAP, and the last announcements that were refused
      x-needs: viewer
      parameters: [&find { name: find, in: query, description: "Part of a name or a label, in any case and with or without accents", schema: { type: string } }]
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Streams" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/streams/{name}/sdp:
    get:
      summary: The SDP of one of those streams
      x-needs: viewer
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - { name: announced, in: query, schema: { type: boolean }, description: "The one that is announced, even if the show has that name too" }
      responses:
        "200": { description: OK, content: { application/sdp: {} } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/status:
    get:
      summary: What each device last said of its clock, links and routes
      x-needs: viewer
      parameters: [{ name: device, in: query, description: A name or a pattern, schema: { type: string } }]
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/routes:
    get:
      summary: The live patch, and how each route stands
      x-needs: viewer
      parameters:
        - { name: receiver, in: query, description: A name or a pattern, schema: { type: string } }
        - { name: stream, in: query, description: A name or a pattern, schema: { type: string } }
        - *find
        - { name: unconfirmed, in: query, schema: { type: boolean }, description: "What the store has, instead of 503 for an empty list of a receiver that may have more" }
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Routes" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Edit routes. A guest may, in its own zones and without `at`
      x-needs: guest
      parameters: &wait
        - name: wait_ms
          in: query
          description: How long to hold the answer while it is pending. 2000 for a change, 0 for a look-up
          schema: { type: integer, minimum: 0, maximum: 60000 }
        - name: may_have_ended
          in: query
          description: With a ticket. The request's id may have had its outcome already, so it is 503 while a receiver or most keepers are unheard
          schema: { type: boolean }
        - name: age_ms
          in: query
          description: Of a mute, an unmute or a tone. How long ago the crew gave it, so that a retry overtakes nothing later
          schema: { type: integer, minimum: 0, maximum: 3600000000 }
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Patch" } } } }
      responses: &outcomes
        "200": { description: Acknowledged, content: &reply { application/json: { schema: { $ref: "#/components/schemas/Reply" } } } }
        "202": { description: Pending. It completes by itself, content: *reply }
        "207": { description: Unprotected. An emergency patch is in force on one network, content: *reply }
        "409": { description: "Superseded; or refused for an overloaded link, a reused id, routes that it would remove, or a show that has changed", content: *reply }
        "422": { description: Refused as impossible, content: *reply }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/show:
    get:
      summary: The devices and streams that there are to patch
      x-needs: viewer
      parameters:
        - { name: unconfirmed, in: query, schema: { type: boolean }, description: "This controller's copy, even if it does not lead or may be old" }
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Show" } } } }
        default: { $ref: "#/components/responses/Error" }
    put:
      summary: Make a show file the running show, while it plays
      x-needs: operator
      parameters: *wait
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Apply" } } } }
      responses: *outcomes
  /api/v1/show/reset:
    post:
      summary: Begin afresh from a show file. Everything gets a new id, so every live route and scene goes, and every fork ends
      x-needs: operator
      parameters: *wait
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Apply" } } } }
      responses: *outcomes
  /api/v1/show/forks:
    get:
      summary: The versions of the show that boxes run, and that the controller's does not include
      x-needs: viewer
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Forks" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/show/keep:
    post:
      summary: End every fork, by making one side the running show
      x-needs: operator
      parameters: *wait
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Keep" } } } }
      responses: *outcomes
  /api/v1/show/diff:
    post:
      summary: What a show file would change, and which routes it would remove. It changes nothing
      x-needs: operator
      parameters:
        - { name: unconfirmed, in: query, schema: { type: boolean }, description: "Compare with the leader's show even if that may be old" }
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/ShowFile" } } } }
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Diff" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/transport:
    get:
      summary: Where the show's WAV files are, and the last few takes
      x-needs: viewer
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [playback, from_sample, now_sample, position_ms, takes]
                properties:
                  playback: { enum: [looping, playing, stopped] }
                  from_sample: { type: integer }
                  now_sample: { type: integer }
                  position_ms: { type: integer }
                  in_loop: { type: boolean, description: "The files loop, or were stopped as they did. Each then has a place of its own, and `position_ms` is 0" }
                  takes:
                    type: array
                    items:
                      type: object
                      required: [number, name, from_sample]
                      properties: { number: { type: integer }, name: { type: string }, from_sample: { type: integer }, until_sample: { type: integer } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Play, stop or seek the files, or start or stop a take, on one sample everywhere
      x-needs: operator
      parameters: *wait
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [do]
              properties:
                id: { type: string }
                ticket: { type: string, description: From the last reply }
                who: { type: string }
                do: { enum: [play, stop, seek, loop, start-take, stop-take] }
                position_ms: { type: integer, minimum: 0, description: For play and seek }
                name: { type: string, maxLength: 32, description: For start-take }
                switched_off: { type: array, items: { type: string } }
      responses: *outcomes
  /api/v1/boxes:
    get:
      summary: The boxes that can be heard, have this show's key, and fill no place in it
      x-needs: viewer
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Boxes" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/boxes/{name}/adopt:
    parameters: &box [{ name: name, in: path, required: true, schema: { type: string } }]
    post:
      summary: Add a box to the show. It is refused with 404 unless the box can be heard
      x-needs: operator
      parameters: *wait
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Adopt" } } } }
      responses: *outcomes
  /api/v1/boxes/{name}/replace:
    parameters: *box
    post:
      summary: Give a node's place, streams, routes and scenes to this box. The box that had them stops
      x-needs: operator
      parameters: *wait
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Replace" } } } }
      responses: *outcomes
  /api/v1/scenes:
    get:
      summary: The saved scenes
      x-needs: viewer
      parameters:
        - { name: unconfirmed, in: query, schema: { type: boolean }, description: "What the store has, instead of 503 for an empty list while a receiver may have more" }
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Scenes" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/scenes/{name}:
    parameters: &scene [{ name: name, in: path, required: true, schema: { type: string, maxLength: 64 } }]
    get:
      summary: One scene's routes
      x-needs: viewer
      parameters:
        - { name: unconfirmed, in: query, schema: { type: boolean }, description: "What the store has, even if it may lack the part of a receiver that has not been heard" }
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Scene" } } } }
        default: { $ref: "#/components/responses/Error" }
    put:
      summary: Save the live patch, or the routes given, in place of any scene of that name
      x-needs: operator
      parameters: *wait
      requestBody: { content: { application/json: { schema: { $ref: "#/components/schemas/Save" } } } }
      responses: *outcomes
    delete:
      summary: Forget a scene
      x-needs: operator
      parameters: *wait
      requestBody: { content: { application/json: { schema: { $ref: "#/components/schemas/Deletion" } } } }
      responses: *outcomes
  /api/v1/scenes/{name}/recall:
    parameters: *scene
    post:
      summary: Give each of the scene's receivers exactly its saved patch, all on one sample
      x-needs: operator
      parameters: *wait
      requestBody: { content: { application/json: { schema: { $ref: "#/components/schemas/Recall" } } } }
      responses: *outcomes
  /api/v1/outputs:
    get:
      summary: Each output, with what it plays and its settings
      x-needs: viewer
      parameters:
        - { name: find, in: query, schema: { type: string }, description: "Part of a label, a stream, or RECEIVER:OUTPUT" }
        - { name: receiver, in: query, schema: { type: string }, description: A name or a pattern }
        - { name: stream, in: query, schema: { type: string }, description: The whole name of an output's source or backup source }
        - { name: zone, in: query, schema: { type: string } }
        - { name: muted, in: query, schema: { type: boolean }, description: "If true, only muted outputs" }
        - { name: output, in: query, schema: { type: integer } }
        - { name: channels, in: query, schema: { type: integer } }
        - { name: limit, in: query, schema: { type: integer } }
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/OutputList" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Mute, trim, invert, lock or watch outputs. A request that only mutes takes effect before it is saved
      x-needs: guest
      parameters: *wait
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/OutputSettings" } } } }
      responses: *outcomes
  /api/v1/outputs/tone:
    post:
      summary: Sound a tone in place of what outputs play. The receiver ends it
      x-needs: guest
      parameters: *wait
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Tone" } } } }
      responses: *outcomes
  /api/v1/inventory:
    get:
      summary: Every device, grandmaster and controller, with its build, addresses and sound card
      x-needs: viewer
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Inventory" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/armed:
    get:
      summary: The recalls and patches that wait for their time, soonest first
      x-needs: viewer
      parameters:
        - { name: unconfirmed, in: query, schema: { type: boolean }, description: "What the store has, instead of 503 for an empty list while a receiver may have more" }
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Armed" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/armed/{request}:
    parameters: [{ name: request, in: path, required: true, description: The armed request's id, schema: { type: string } }]
    delete:
      summary: Withdraw an armed change. A receiver that this reached too late is marked late, and has switched back
      x-needs: operator
      parameters: *wait
      requestBody: { content: { application/json: { schema: { $ref: "#/components/schemas/Deletion" } } } }
      responses: *outcomes
  /api/v1/requests/{id}:
    parameters: [{ name: id, in: path, required: true, schema: { type: string } }]
    get:
      summary: How a request stands
      x-needs: viewer
      parameters: *wait
      responses: *outcomes
  /api/v1/log:
    get:
      summary: Who changed what, oldest first
      x-needs: viewer
      parameters:
        - { name: after, in: query, description: The last order that you have, schema: { type: integer, default: 0 } }
        - { name: limit, in: query, schema: { type: integer, default: 1000, maximum: 10000 } }
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Log" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/show-log:
    get:
      summary: The latest of this controller's log of gaps, state changes, alarms and requests, oldest first
      x-needs: viewer
      parameters:
        - { name: last, in: query, schema: { type: integer, default: 200, maximum: 5000 } }
        - name: from_devices
          in: query
          description: At most so many are devices' entries, such as gaps. Earlier alarms and requests fill the rest
          schema: { type: integer, default: 4000, maximum: 5000 }
      responses:
        "200":
          description: Each entry has a `time` and a `kind`. docs/manual/monitoring.md gives the rest
          content:
            application/json:
              schema: { type: object, required: [entries], properties: { entries: { type: array } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/keys:
    get:
      summary: How far a change of keys has come. No key is ever served or accepted here
      x-needs: viewer
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Keys" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/streams/{name}:
    parameters: [{ name: name, in: path, required: true, schema: { type: string } }]
    put:
      summary: Add an audio stream to the running show
      x-needs: operator
      parameters: *wait
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/NewStream" } } } }
      responses: *outcomes
    delete:
      summary: Take a stream out of the running show
      x-needs: operator
      parameters: *wait
      requestBody: { content: { application/json: { schema: { $ref: "#/components/schemas/StreamRemoval" } } } }
      responses: *outcomes
  /api/v1/streams/{name}/sender:
    parameters: [{ name: name, in: path, required: true, schema: { type: string } }]
    put:
      summary: Say which addresses a feed from another clock must come from
      x-needs: operator
      parameters: *wait
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/FeedSender" } } } }
      responses: *outcomes
  /api/v1/labels:
    get:
      summary: The labels of channels and outputs
      x-needs: viewer
      parameters: [*find, { name: unconfirmed, in: query, schema: { type: boolean }, description: "Even if the leader's show may be old" }]
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Labels" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Set labels, as one version of the show
      x-needs: operator
      parameters: *wait
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Labels" } } } }
      responses: *outcomes
  /api/v1/sheet:
    get:
      summary: The live patch as a CSV sheet
      x-needs: viewer
      parameters:
        - { name: all, in: query, schema: { type: boolean }, description: With rows for silent outputs }
        - { name: separator, in: query, schema: { enum: [comma, semicolon, tab] } }
        - &stored { name: unconfirmed, in: query, schema: { type: boolean }, description: "What the store has, instead of 503 until every receiver and most keepers have been heard" }
      responses:
        "200": { description: OK, content: { "text/csv; charset=utf-8": {} } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Label and then patch from a sheet. Send it again while it answers 503
      x-needs: operator
      parameters: *wait
      requestBody: &sent { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/SentFile" } } } }
      responses: *outcomes
  /api/v1/sheet/preview:
    post: &preview
      summary: What that file would change. It changes nothing
      x-needs: operator
      requestBody: *sent
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Preview" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/backup:
    get:
      summary: The show, the patch, outputs, labels and scenes, as one file. Keep its bytes as they are
      x-needs: viewer
      parameters: [*stored]
      responses:
        "200": { description: OK, content: { application/json: {} } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/restore:
    post:
      summary: Go back to a backup, in the steps apply and patch. Send it again while it answers 503
      x-needs: operator
      parameters: *wait
      requestBody: *sent
      responses: *outcomes
  /api/v1/restore/preview:
    post: *preview
  /api/v1/export:
    get:
      summary: The show with its live patch, as a show file
      x-needs: viewer
      parameters:
        - name: unconfirmed
          in: query
          description: Take the stored routes of devices that have not confirmed them, instead of answering 409; and the stored show without most keepers, instead of 503
          schema: { type: boolean, default: false }
      responses:
        "200": { description: OK, content: { application/toml: {} } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/health:
    get:
      summary: Whether the show is safe, and the alarms by cause. A standby answers too, with `unknown`
      x-needs: viewer
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Health" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/alarms:
    get:
      summary: The alarms of /health, from the leader only. If none is known and the store is in trouble, the 503 has `alarms` too
      x-needs: viewer
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: { type: object, properties: { alarms: { type: array, items: { $ref: "#/components/schemas/Alarm" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/shelf/{key}:
    parameters: [{ name: key, in: path, required: true, description: An alarm's key or a pattern, schema: { type: string } }]
    put:
      summary: Shelves standing alarms, until the time is up or they get worse. The verdict does not change
      x-needs: operator
      parameters: *wait
      requestBody: &shelving { content: { application/json: { schema: { $ref: "#/components/schemas/Shelving" } } } }
      responses: &shelved
        "200": { description: Saved, content: &shelf { application/json: { schema: { $ref: "#/components/schemas/Shelved" } } } }
        "202": { description: Not saved yet. Send it again, content: *shelf }
        default: { $ref: "#/components/responses/Error" }
    delete:
      summary: Brings shelved alarms back
      x-needs: operator
      parameters: *wait
      requestBody: *shelving
      responses: *shelved
  /api/v1/what-if:
    get:
      summary: What some faults would do, given what is broken now. It breaks nothing
      x-needs: viewer
      parameters:
        - name: event
          in: query
          required: true
          description: "The words of `corvane fault`, for one fault or several: cut link=amp-1.red power-off 'zone=main stage'"
          schema: { type: string, maxLength: 2048 }
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Forecast" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/topology:
    get:
      summary: Every node and cable
      x-needs: viewer
      parameters:
        - { name: unconfirmed, in: query, schema: { type: boolean }, description: "This controller's copy, even if it does not lead or may be old" }
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Topology" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/latency:
    get:
      summary: Each receiver's latency, what its live routes need of that, and its margin
      x-needs: viewer
      parameters:
        - { name: node, in: query, schema: { type: string }, description: Only this receiver }
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Latencies" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/telemetry:
    get:
      summary: Each clock, each cable's load, and the latest elections and cleared alarms
      x-needs: viewer
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Telemetry" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/history:
    get:
      summary: The last ten minutes of one node, or else of the worst device at each moment
      x-needs: viewer
      parameters: [{ name: node, in: query, schema: { type: string } }]
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/History" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/devices/{name}:
    get:
      summary: One device's status, and its latest gaps
      x-needs: viewer
      parameters: [{ name: name, in: path, required: true, schema: { type: string } }]
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/DeviceDetail" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/devices/{name}/meters:
    get:
      summary: Peak levels and pictures. A device meters only for 3 s after this is asked, so the first answer is empty
      x-needs: viewer
      parameters: [{ name: name, in: path, required: true, schema: { type: string } }]
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Meters" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/orders:
    post:
      summary: Gives one clock an order, as `corvane order` does, and writes it in the show log
      x-needs: operator
      parameters: *wait
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [order]
              properties:
                order: { type: string, description: "Such as declare-off, take-over, found or set-clock" }
                node: { type: string, description: "For declare-off and found, the leader if left out. For set-clock, every clock that is slewing" }
                port: { type: integer, minimum: 0, maximum: 1, description: For an order about one cable }
                id: { type: string, description: "Sent again under the same id, it is obeyed only once, while the store or the disk of its clock survives" }
                who: { type: string }
      responses:
        "200": { description: The clock took the order, content: &order { application/json: { schema: { $ref: "#/components/schemas/Order" } } } }
        "202": { description: The clock did not confirm it within the wait or 2 s. Send it again, content: *order }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/faults:
    post:
      summary: Injects a fault, as `corvane fault` does. Outside the rig it answers 404
      x-needs: operator
      requestBody:
        content:
          application/json:
            schema: { type: object, required: [event], properties: { event: { type: array, items: { type: string } } } }
      responses:
        "200": { description: OK, content: { application/json: { schema: { $ref: "#/components/schemas/Fault" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/events:
    get:
      summary: Server-sent events, from now on. `x-events` gives the data of each kind
      x-needs: viewer
      x-events:
        controller: { $ref: "#/components/schemas/Controller" }
        request: { $ref: "#/components/schemas/Reply" }
        table: { $ref: "#/components/schemas/Table" }
        show: { type: object, properties: { version: { type: integer } } }
        incident: { $ref: "#/components/schemas/Incident" }
        heartbeat: { $ref: "#/components/schemas/Heartbeat" }
      responses:
        "200": { description: OK, content: { text/event-stream: {} } }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }

  responses:
    Error:
      description: It says what is wrong. A change that the controller turned away has a Reply's fields too
      content:
        application/json:
          schema:
            anyOf:
              - { $ref: "#/components/schemas/Error" }
              - { $ref: "#/components/schemas/Reply", required: [error] }

  schemas:
    Error:
      type: object
      required: [error]
      properties:
        error: &text { type: string }
        leader: *text
        code: { enum: [sent-without-leader], description: A mute or an unmute went to its receivers unsaved }
    Time: &time
      type: [string, "null"]
      description: Show time, which is TAI in spite of the Z. Add the show's `time_of_day_offset_s` for the time of day
      pattern: '^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d{1,9})?Z$'

    # ---- What is asked
    Patch:
      type: object
      required: [edits]
      properties:
        id: &id { type: string, maxLength: 64, description: A retry with the same id takes effect once }
        ticket: &ticket { type: string, description: "From the last reply. Under a stale one the request starts nothing, and the 503 has a new one" }
        who: &who { type: string, maxLength: 64, description: For the log. A token's name overrides it }
        emergency: &emergency { type: boolean, description: One network is enough; it is never acknowledged }
        edits: { type: array, maxItems: 50000, items: { $ref: "#/components/schemas/Edit" } }
        together: { type: boolean, description: All receivers switch on one sample }
        at: *time
        offset: &offset { type: string, description: "If `at` was worked out from the present time: by how much, such as 10s. A retry is known by this instead" }
    Edit:
      type: object
      required: [action, receiver]
      properties:
        action: { enum: [add, remove, swap, delay, backup, remove-backup, revert], description: "The last three need no `output`, and then mean all. A revert switches together" }
        receiver: *text
        output: &ordinal { type: integer, minimum: 1 }
        stream: { type: string, description: "For add, swap and backup" }
        sdp: &sdp { type: string, description: "Describes a foreign stream, which `stream` then only labels" }
        sap: { type: boolean, description: "`stream` is an announced name, and never the show's own. A retry may have another `sdp`, or none" }
        first_channel: { type: integer, minimum: 1, description: "For add and swap, else 1. For backup, else the route's own" }
        backup: { type: string, description: For add }
        backup_first_channel: *ordinal
        channels: { type: integer, minimum: 1, description: Exactly so many outputs; else the rest of the stream or the whole route }
        if_version: { type: integer, minimum: 0, description: Refuse it if the routes have changed since the receiver had this version. A request with a time cannot have it }
        delay_samples: { type: integer, minimum: 0, description: For delay; and for add unless each output is to keep its own }
    Save:
      type: object
      properties:
        id: *id
        ticket: *ticket
        who: *who
        emergency: *emergency
        receivers: { type: array, items: *text, description: Else those that `routes` names or else all }
        routes: { type: array, items: { $ref: "#/components/schemas/SceneRoute" }, description: Else the live patch }
    Recall:
      type: object
      properties: { id: *id, ticket: *ticket, who: *who, emergency: *emergency, at: *time, offset: *offset, keep_delays: { type: boolean } }
    OutputSettings:
      type: object
      required: [edits]
      properties:
        id: *id
        ticket: *ticket
        who: *who
        emergency: *emergency
        edits:
          type: array
          items:
            type: object
            required: [receiver]
            properties:
              receiver: &receivers { type: string, description: A name or a pattern }
              output: &first_output { type: integer, minimum: 1, description: "Without it, all the receiver's outputs" }
              channels: &output_count { type: integer, minimum: 1, default: 1 }
              muted: { type: boolean }
              gain_db: &gain { type: number, minimum: -60, maximum: 12 }
              polarity: &polarity { enum: [normal, inverted] }
              locked: { type: boolean }
              silence_alarm_s: &silence_alarm { type: integer, minimum: 0, maximum: 3600, description: Zero for no alarm }
              clipping_alarm: { type: boolean }
    Tone:
      type: object
      required: [receiver]
      properties:
        id: *id
        ticket: *ticket
        who: *who
        emergency: *emergency
        receiver: *receivers
        output: *first_output
        channels: *output_count
        level_dbfs: { type: number, minimum: -90, maximum: 0, default: -20 }
        hz: { type: integer, minimum: 20, maximum: 20000, default: 1000 }
        seconds: { type: number, minimum: 0, maximum: 600, default: 10, description: Zero ends a tone }
    OutputList:
      type: object
      properties:
        total: { type: integer, description: With those beyond the limit }
        outputs:
          type: array
          items:
            type: object
            properties:
              receiver: { type: string }
              output: { type: integer }
              kind: { enum: [audio, video] }
              stream: { type: [string, "null"] }
              channel: { type: [integer, "null"] }
              label: { type: string }
              channel_label: { type: string }
              delay_samples: { type: integer }
              muted: { type: boolean }
              mute_pending: { type: boolean, description: The receiver has not confirmed that mute }
              gain_db: *gain
              polarity: *polarity
              locked: { type: boolean }
              silence_alarm_s: *silence_alarm
              clipping_alarm: { type: boolean }
              tone: { type: boolean }
              silent: { type: boolean, description: "This and the next are true only if the output has that alarm" }
              clipping: { type: boolean }
              standing: { enum: [confirmed, pending, unconfirmed], description: Whether the receiver has reported these settings }
    Inventory:
      type: object
      properties:
        boxes:
          type: array
          items:
            type: object
            properties:
              name: { type: string }
              box: { type: string }
              build: { type: [string, "null"] }
              red: { type: [string, "null"] }
              blue: { type: [string, "null"] }
              card: { type: [string, "null"] }
              heard_ms_ago: { type: [integer, "null"] }
    Deletion:
      type: object
      properties: { id: *id, ticket: *ticket, who: *who, emergency: *emergency }
    ShowFile:
      type: object
      required: [text]
      properties:
        text: &toml { type: string, description: "The file's content. The controller opens no file that it names: see api.md" }
        file: &file { type: string, description: "The file's name, for error messages" }
        folder: &folder { type: string, description: "Where the client read the file. A sender looks there for a WAV that is not beside its own show file" }
        other_wavs: &other_wavs { type: array, items: { type: string }, description: "Each `wav` that is to come from `folder`, though the running show has a file of that name elsewhere" }
        latency: &latency { type: string, description: "As --latency-ms, for this plant's kind of run; such as 300ms" }
    Apply:
      type: object
      required: [text]
      properties:
        id: *id
        ticket: *ticket
        who: *who
        emergency: *emergency
        text: *toml
        file: *file
        folder: *folder
        other_wavs: *other_wavs
        latency: *latency
        may_remove: { type: array, items: *text, description: "The streams and receivers whose routes it may remove, in scenes too; or *" }
        switched_off: { type: array, items: *text, description: "Receivers that are off, and need not be heard for a change of latency or of the clocks' settings, nor save the apply; or *" }
        if_version: { type: integer, minimum: 0, description: It is refused unless this version is running }
        if_removals: { type: string, description: "A diff's removals_digest. It is refused if it would now remove another list of routes" }
        if_sides: { type: string, description: "The sides_digest that came with the forks. It is unavailable while that is out of date" }
    NewStream:
      type: object
      required: [from]
      properties:
        id: *id
        ticket: *ticket
        who: *who
        emergency: *emergency
        from: { type: string, description: The device that sends it }
        channels: { type: integer, minimum: 1, description: "2, or as many as the feed has" }
        sdp: { type: string, description: "Of a feed from another clock, which the device resamples" }
        buffer_ms: { type: number, minimum: 2, maximum: 1000, description: "Of that feed. Without it, the sender's jitter decides" }
        card_inputs: *text
        labels: &labels { type: array, items: *text, description: "In order, with an empty text for each that has none. The last may be left out" }
        switched_off: { type: array, items: *text }
    SentFile:
      type: object
      properties:
        id: *id
        ticket: *ticket
        who: *who
        emergency: *emergency
        file: *file
        base64: { type: string, description: "The file's bytes" }
        text: { type: string, description: Or else its text }
        replace: { type: boolean, description: "Of a sheet: silence the outputs that have no row" }
        switched_off: { type: array, items: *text, description: As for an apply }
        if_changes: { type: string, description: "A preview's `digest`. The request is refused if it would now make other changes" }
        asked_after: { type: integer, description: "The log's `last` when the crew asked. A restore lifts no later mute. By default, that when it arrives" }
    Preview:
      type: object
      required: [changes, notes, digest]
      properties:
        changes: { $ref: "#/components/schemas/Diff/properties/changes" }
        notes: { type: array, items: *text }
        digest: { type: string, description: "Of `changes`" }
    FeedSender:
      type: object
      description: It needs an address on at least one network
      properties: { id: *id, ticket: *ticket, who: *who, emergency: *emergency, red: *text, blue: *text, switched_off: { type: array, items: *text } }
    StreamRemoval:
      type: object
      properties: { id: *id, ticket: *ticket, who: *who, emergency: *emergency, may_remove: { type: array, items: *text }, switched_off: { type: array, items: *text } }
    Labels:
      type: object
      required: [labels]
      properties:
        id: *id
        ticket: *ticket
        who: *who
        switched_off: { type: array, items: *text }
        confirmed: { type: boolean, description: "In an answer, as for the show" }
        labels:
          type: array
          items:
            type: object
            required: [name, number, text]
            properties:
              kind: { enum: [channel, output], description: Needed only where a stream and a receiver share the name }
              name: *text
              number: *ordinal
              text: { type: string, description: "One line of 255 bytes at most, or empty for no label" }
    Keep:
      type: object
      properties:
        id: *id
        ticket: *ticket
        who: *who
        side: { type: string, description: A node or a box that runs the side to keep. Else the side that most boxes run }
        may_remove: { type: array, items: *text, description: "The streams and receivers whose routes it may remove; or *" }
        switched_off: { type: array, items: *text, description: "Nodes that are off, and need not save it; or *" }
        if_sides: { type: string, description: "The sides_digest that came with the forks. It is unavailable while that is out of date" }
    Adopt:
      type: object
      description: The keys of a [[device]] or [[grandmaster]] block in a show file
      properties:
        id: *id
        ticket: *ticket
        who: *who
        name: { type: string, description: In the show. Else the box's own }
        kind: { enum: [stage-box, console, amplifier, camera, led-processor] }
        switch: { type: string, description: A pair of switches }
        red: { type: string, description: With blue and instead of switch }
        blue: *text
        outputs: { type: integer, minimum: 0 }
        switched_off: { type: array, items: *text, description: "Nodes that are off, and need not save it; or *" }
    Replace:
      type: object
      required: [node]
      properties:
        id: *id
        ticket: *ticket
        who: *who
        node: { type: string, description: A device or a grandmaster. It keeps its name }
        switched_off: { type: array, items: *text, description: "Nodes that are off, and need not save it; or *" }

    # ---- What is answered
    Forks:
      type: object
      required: [forks]
      properties:
        sides_digest: { type: string, description: "Of the controller's show, its routes and these forks" }
        forks:
          type: array
          items:
            type: object
            required: [version, boxes, preferred, text]
            properties:
              version: { type: integer }
              boxes: { type: array, items: *text, description: Those in reach that run it. One that has a place is listed as its node }
              sides: { type: array, items: *text, description: The names of nodes and boxes that choose it as a keep's side }
              preferred: { type: boolean, description: More boxes run it than any other side }
              text: { type: [string, "null"], description: As a show file. Null if no copy of it can be fetched }
    Boxes:
      type: object
      required: [boxes]
      properties:
        boxes:
          type: array
          items:
            type: object
            required: [name, role, age_ms]
            properties:
              name: *text
              role: { enum: [device, grandmaster] }
              age_ms: { type: number, description: Since it was last heard }
    Outcome: &outcome { enum: [pending, acknowledged, unprotected, superseded, refused, unavailable] }
    Reply:
      type: object
      required: [id, outcome, reason, order, at, at_sample, receivers]
      properties:
        id: *text
        outcome: *outcome
        reason: { type: string, description: What it waits for or why it was not acknowledged }
        order: &count { type: integer, minimum: 0 }
        at: *time
        at_sample: &sample { type: [integer, "null"], description: Counted at 48 kHz from 1970 }
        refusal: { enum: [invalid, unknown-name, overload, id-reused, would-remove, changed, locked] }
        ticket: { type: string, description: For the next try or request }
        error: *text
        code: { enum: [sides-changed, unheard-routes, outcome-unknown], description: "What it waits for: a new export, or leave to remove an unheard receiver's routes. With the last, stop waiting" }
        step: { enum: [apply, patch], description: "Of a sheet or a restore: the step that it has reached" }
        muted:
          type: array
          description: "Of a restore: the outputs that it leaves muted, though its backup does not"
          items: { type: object, required: [receiver, output, channels], properties: { receiver: *text, output: *ordinal, channels: *ordinal } }
        removals: &removals
          type: array
          description: The routes that an apply would remove
          items:
            type: object
            required: [receiver, output, channels, stream, scene, armed, why]
            properties:
              receiver: *text
              output: *ordinal
              channels: *ordinal
              stream: *text
              scene: { type: [string, "null"], description: Null for the live patch or an armed change }
              armed: { type: boolean, description: It is in a change that waits for its time }
              why: *text
        receivers:
          type: array
          items:
            type: object
            required: [receiver, outcome, reason, version, from_sample, outputs]
            properties:
              receiver: *text
              outcome: *outcome
              reason: *text
              version: *count
              from_sample: *sample
              # Left out where it is not known: in the reply to an edit of the show, such as a playback or record command.
              late: &flag { type: boolean }
              outputs:
                description: Every output that the request set there
                type: array
                items: { type: object, required: [output, channels], properties: { output: *ordinal, channels: *ordinal } }
    SceneRoute:
      type: object
      required: [receiver, output, stream]
      properties: { receiver: *text, output: *ordinal, channels: *ordinal, stream: *text, sdp: *sdp, first_channel: *ordinal, delay_samples: *count, backup: *text, backup_first_channel: *ordinal }
    Route:
      type: object
      required: [receiver, output, channels, stream, first_channel, delay_samples, standing, reason]
      properties:
        receiver: *text
        output: *ordinal
        channels: *ordinal
        stream: *text
        first_channel: *ordinal
        delay_samples: *count
        backup: { type: string, description: Its second source. This and the next three are left out if it has none }
        backup_first_channel: *ordinal
        on_backup: { type: boolean, description: "The backup is selected, and `standing` and `counters` are its own" }
        unselected_arriving: { type: [object, "null"], properties: { red: { type: boolean }, blue: { type: boolean } } }
        standing: { enum: [unconfirmed, pending, unprotected, silent, acknowledged] }
        untaken: { const: true, description: Its unheard receiver has yet to get it }
        channel_labels: *labels
        output_labels: *labels
        reason: *text
        counters: { $ref: "#/components/schemas/Counters" }
    Streams:
      type: object
      required: [streams, refused]
      properties:
        streams:
          type: array
          items:
            type: object
            properties:
              name: *text
              sender: { type: string, description: A device or the announcer's address }
              labels: *labels
              format: *text
              kind: { enum: [audio, video] }
              channels: { type: integer, description: 1 for a picture }
              groups: { type: array, items: *text, description: One for each leg }
              clock: { enum: [ptp, own] }
              announced_ms_ago: { type: [integer, "null"], description: Null for the show's own }
              feed:
                type: object
                description: Of a stream that is resampled from another clock. The last three come only while it is playing
                properties:
                  sent_to: *text
                  state: { enum: [unknown, absent, wrong-format, timing, wrong-rate, playing, other-sender, two-senders, repeated, other-address, port-in-use] }
                  sender: { type: object, description: "The addresses that it is bound to, once there are any", properties: { red: *text, blue: *text } }
                  is_sender_in_show: { type: boolean, description: "If not, the plant has only learnt the sender" }
                  fast_ppm: { type: number }
                  buffer_ms: { type: number }
                  whole_on: { type: array, items: { enum: [red, blue] } }
        refused: { type: array, items: { type: object, properties: { from: *text, error: *text } } }
    Routes:
      type: object
      required: [routes]
      properties:
        routes: &routes { type: array, items: { $ref: "#/components/schemas/Route" } }
        unheard: &unheard { type: array, items: *text, description: "Receivers and keepers that this leader has not heard, and that may know of more than is listed" }
    Counters:
      type: [object, "null"]
      description: Only in the status. Packets, since the route began
      properties:
        red: &leg
          type: object
          properties: { received: *count, lost: *count, late: *count, duplicates: *count, strays: *count }
        blue: *leg
        skew_ms: &number { type: number }
        mean_skew_ms: { type: number, description: Of the last second; skew_ms is its worst packet's }
        margin_ms: *number
        played: *count
        gaps: *count
        damaged_frames: *count
    Scene:
      type: object
      required: [name, receivers, routes]
      properties:
        name: *text
        receivers: { type: array, items: *text }
        routes: { type: array, items: { $ref: "#/components/schemas/SceneRoute" } }
        unheard: *unheard
    Scenes:
      type: object
      required: [scenes]
      properties:
        scenes: { type: array, items: { type: object, properties: { name: *text, receivers: *count, routes: *count } } }
        unheard: *unheard
    Armed:
      type: object
      required: [time, changes]
      properties:
        unheard: *unheard
        time: *time
        changes:
          type: array
          items:
            type: object
            required: [id, who, what, at, armed, unconfirmed, withdrawing]
            properties:
              id: *text
              who: *text
              what: *text
              at: *time
              armed: { type: array, items: *text, description: The receivers whose disks hold it }
              unconfirmed: { type: array, items: *text, description: Those that have not said that they are armed }
              withdrawing: { type: array, items: *text, description: Those that have not confirmed its withdrawal and may still switch }
              obstacles: { type: array, items: *text, description: The locks in its way }
    Log:
      type: object
      required: [entries]
      properties:
        ticket: { type: string, description: For the next request }
        last: { type: integer, description: The order of the newest entry }
        entries:
          type: array
          items:
            type: object
            required: [order, time, id, who, what, outcome, reason]
            properties: { order: *count, time: *time, id: *text, who: *text, what: *text, outcome: *outcome, reason: *text }
    Controller:
      type: object
      required: [name, leading, awaits_command, epoch, leader, trouble, warning]
      properties:
        name: *text
        leading: *flag
        awaits_command: { type: boolean, description: "It hears no leader, and takes over only after POST /api/v1/controller/lead" }
        epoch: *count
        leader: { type: [string, "null"], description: The API of another controller that leads }
        trouble: { type: [string, "null"], description: With the store }
        warning: &maybe { type: [string, "null"] }
    Keys:
      type: object
      required: [newest, in_use, oldest_accepted, waiting_for, trouble]
      properties:
        newest: { type: integer, description: The newest generation in this controller's key file. 0 if it has none }
        in_use: { type: integer, description: Lower than that until every running controller has the newest }
        oldest_accepted: { type: integer, description: Equal to in_use once the old keys are retired }
        waiting_for: { type: array, items: *text, description: Nodes that lack the newest keys or still hold retired ones }
        trouble: { type: [string, "null"], description: With the key file }
    Clock:
      type: [object, "null"]
      properties:
        state: { enum: [unlocked, holdover, locked] }
        reason: *text
        bound_ns: { type: [integer, "null"] }
        grandmaster: *maybe
        source: *maybe
        steps_removed: *count
        cannot_lock: { type: boolean, description: In /telemetry. It follows as well as its timestamps and its switches allow }
        slew_left_s: { type: integer, description: "How long the clock needs to slew onto show time. Sound does not wait for it" }
    Status:
      type: object
      required: [show, time, controller, devices]
      properties:
        show_confirmed: { type: boolean, description: "False while the controller's show may be older than the nodes'" }
        show: *text
        time: *time
        time_of_day_offset_s: { type: integer, description: How far the time of day is ahead of show time }
        controller: { $ref: "#/components/schemas/Controller" }
        devices:
          type: array
          items:
            type: object
            required: [name, reconciled, version, reachable, heard_ms_ago, carrier, clock, routes]
            properties:
              name: *text
              reconciled: *flag
              version: *count
              reachable: &legs { type: [object, "null"], properties: { red: *flag, blue: *flag } }
              heard_ms_ago: { type: [integer, "null"], description: The age of all that the device says here }
              carrier: *legs
              lane_takeovers: { type: [integer, "null"], description: "Times since its start that its second media lane has stepped in" }
              clock: { $ref: "#/components/schemas/Clock" }
              routes: *routes
    Diff:
      type: object
      required: [version, changes, removals]
      properties:
        live_differences: { $ref: "#/components/schemas/Diff/properties/changes", description: "From the live patch to the file, where an apply would leave the live patch alone" }
        removals_digest: { type: string, description: "For an apply's if_removals" }
        version: { type: integer, description: Of the running show }
        changes:
          type: array
          items:
            type: object
            required: [change, kind, name, detail]
            properties:
              change: { enum: [remove, rename, change, add] }
              kind: { enum: [show, switch, grandmaster, controller, device, wall, link, stream, route, label, output, scene] }
              name: { type: string, description: "For a route, its receiver's" }
              detail: *text
        removals: *removals
    Show:
      type: object
      required: [name, version, latency_ms, devices, streams]
      properties:
        name: *text
        version: { type: integer, description: Grows with each apply }
        confirmed: { type: boolean, description: "False until the leader has heard most keepers, which may have a later version" }
        time_zone_minutes: { type: integer, description: How far the time of day is ahead of UTC }
        time_of_day_offset_s: { type: integer, description: How far it is ahead of show time }
        latency_ms: *number
        devices:
          type: array
          items: { type: object, properties: { name: *text, labels: *labels, kind: *text, zone: *text, outputs: *count, displays: *count, first_display: *ordinal, latency_ms: *number, skew_window_ms: *number, delay_samples: *count } }
        streams:
          type: array
          items: { type: object, properties: { name: *text, labels: *labels, sender: *text, kind: { enum: [audio, video] }, channels: *ordinal, is_feed: { type: boolean } } }
    Index:
      type: object
      required: [you, endpoints]
      properties:
        you: { type: object, properties: { role: &role { enum: [stranger, viewer, guest, operator] }, name: *maybe, zones: { type: array, items: *text } } }
        endpoints: { type: array, items: { type: object, properties: { method: *text, path: *text, needs: *role } } }

    # ---- Events
    Table:
      type: object
      required: [receiver, version]
      properties: { receiver: *text, version: *count }
    Alarm:
      type: object
      properties:
        key: { type: string, description: The same for as long as the cause is }
        cause: { enum: [cable-cut, switch-down, path-down, zone-down, node-lost, loss, skew, margin, gaps, out-of-place, no-grandmaster, no-backup, backup-source, split-sources, clock-adrift, wrong-time, store, duplicate, not-understood, wrong-key, other-show, disk, round-trip, reference, input, fork, silence, clipping, activation, output, feed-clock, no-time, stamps, card, restart] }
        severity: { enum: [warning, unprotected, failing] }
        title: *text
        effect: *text
        advice: *text
        network: { enum: [red, blue, null] }
        links: &names { type: array, items: *text }
        nodes: *names
        receivers: *names
        routes: *count
        raised: *time
        lasted_s: *count
        clearing: { type: boolean, description: The cause has gone but not yet for 5 s }
        earlier_titles: *names
        shelved: { type: [object, "null"], properties: { who: *text, left_s: *count } }
    Shelving:
      type: object
      properties: { id: *text, who: *text, for: { type: string, description: "To shelve: such as 30min, up to 24h; else 1h" } }
    Shelved:
      type: object
      properties: { id: *text, outcome: { enum: [acknowledged, pending] }, reason: *text }
    Forecast:
      type: object
      description: Each list has only what would be worse than it is now
      properties:
        verdict: { enum: [unknown, protected, unprotected, failing], description: The worst that the faults would add }
        summary: *text
        notes: *names
        nodes: *names
        links: *names
        silent: &foreseen
          type: array
          items: { type: object, properties: { receiver: *text, output: *count, channels: *count, stream: *text, why: *text } }
        gaps: *foreseen
        on_backup: *foreseen
        unprotected: *foreseen
        uncertain: *foreseen
        unlocked: &adrift { type: array, items: { type: object, properties: { node: *text, why: *text } } }
        holdover: *adrift
        uncertain_clocks: *adrift
    Health:
      type: object
      required: [time, age_ms, verdict, routes, grandmaster, alarms, controller]
      properties:
        time: *time
        age_ms: { type: integer, description: Of the survey that this comes from }
        muted_outputs: { type: integer }
        pending_mutes: { type: integer, description: How many of those the receivers have not confirmed }
        verdict: { enum: [unknown, protected, unprotected, failing] }
        unheard: *unheard
        routes: { type: object, properties: { protected: *count, unprotected: *count, failing: *count, pending: *count } }
        unseen_routes: { type: integer, description: Those of the failing that may be playing }
        grandmaster: { type: [string, "null"], description: A node's name; or the identity of another maker's clock }
        notes: { type: array, items: *text, description: Limits of the plant as it is built. They are no faults }
        alarms: &alarms { type: array, items: { $ref: "#/components/schemas/Alarm" } }
        scene: { type: [string, "null"], description: The last that was recalled }
        patch_digest: { type: string, description: Changes when the answer of /routes does }
        controller: { $ref: "#/components/schemas/Controller" }
        peers: { type: array, items: *text, description: The APIs of all the show's controllers if it has several }
        show_version: { type: integer, description: Changes when the answers of /show and /topology do }
        time_of_day_offset_s: { type: integer, description: How far the time of day is ahead of show time }
        rehearsal: { type: boolean, description: Faults can be injected }
    Latencies:
      type: object
      required: [receivers]
      properties:
        receivers:
          type: array
          items:
            type: object
            properties:
              name: *text
              latency_ms: *number
              skew_window_ms: *number
              budget_ms: { type: [object, "null"], properties: { packet: *number, skew: *number, cable: *number, queueing: *number, needed: *number }, description: Of its slowest audio route from the show's own streams }
              margin_ms: { type: [number, "null"], description: What its worst route has lately had to spare }
    Topology:
      type: object
      properties:
        skew_window_ms: *number
        nodes:
          type: array
          items:
            type: object
            properties:
              name: *text
              role: *text
              zone: *text
              foreign: { type: boolean, description: Another maker's switch. It sends no reports }
              undescribed: { type: boolean, description: It stands for a whole network that the show does not describe }
        links:
          type: array
          items:
            type: object
            properties: { name: *text, network: { enum: [red, blue] }, upper: *text, lower: *text, length_m: *number, bits_per_second: *count }
    Telemetry:
      type: object
      properties:
        grandmaster: *maybe
        clocks: { type: object, description: By name. Silent nodes are left out, additionalProperties: { $ref: "#/components/schemas/Clock" } }
        loads:
          type: array
          description: In the order of the topology's links; bits a second down, then up
          items: &figures { type: array, items: { type: [number, "null"] } }
        muted: &muted_runs
          type: object
          description: By receiver, each run of muted outputs as its first output and its length
          additionalProperties: { type: array, items: *figures }
        pending_mutes: *muted_runs
        ailing:
          type: array
          description: The routes that are not protected just now
          items:
            type: object
            properties:
              receiver: *text
              output: *ordinal
              severity: { enum: [unprotected, failing] }
              network: { enum: [red, blue, null], description: The one at fault if it is only one }
        cleared: *alarms
        elections: { type: array, items: { type: object, properties: { time: *time, from: *maybe, to: *text } } }
    History:
      type: object
      properties: { columns: *names, points: { type: array, items: *figures } }
    DeviceDetail:
      type: object
      properties:
        device: { $ref: "#/components/schemas/Status/properties/devices/items" }
        gaps:
          type: array
          items: { type: object, properties: { incident: { $ref: "#/components/schemas/Incident" }, length_ms: *number, channels: *ordinal } }
        gaps_left_out: *count
    Meters:
      type: object
      properties:
        inputs:
          description: Of the audio streams that it sends
          type: array
          items: { type: object, properties: { stream: { type: string }, peaks_dbfs: { type: array, items: { type: [number, "null"] } } } }
        readings:
          type: array
          items:
            type: object
            properties:
              output: *ordinal
              peaks_dbfs: *figures
              picture:
                type: [object, "null"]
                properties: { width: *count, height: *count, ycbcr: { type: string, description: "Base64; three bytes a pixel" } }
    Order:
      type: object
      required: [id, outcome, reason, node]
      properties:
        id: { type: string }
        outcome: { type: string, enum: [acknowledged, pending] }
        reason: { type: string }
        node: { type: string }
    Fault:
      type: object
      properties: { event: *text, at_s: *number, targets: *count }
    Heartbeat:
      type: object
      required: [time]
      properties: { time: *time }
    Incident:
      type: object
      required: [device, time, kind]
      properties:
        device: *text
        time: *time
        kind: { enum: [powered-up, clock, carrier, gap, incidents-lost] }
        clock: { $ref: "#/components/schemas/Clock" }
        network: { enum: [red, blue] }
        up: *flag
        output: *ordinal
        stream: *maybe
        first_packet: { type: integer }
        goes_on: { type: boolean, description: "Only in the show log. The rest of this outage comes in one later entry" }
        last_packet: { type: integer, description: "Only if several gaps are told as one. The `packets` lie between the first and this" }
        packets: *count
        cause: { enum: [lost, late, overrun, muted, wrong-stream, realigned, waiting, no-table] }
        count: *count
