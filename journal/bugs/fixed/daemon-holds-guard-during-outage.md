# A collection waited for the fetch daemon during an outage

## Who found it

An independent check of the clone, by a model.

## How it showed

While the remote was down, `gc` of a small store took as long as the daemon's retry timeout.

## Cause

After a failed request, the daemon took a write guard and sent the request again.

## Fix

The daemon takes the guard only after the remote has answered a request.

## Cost

A daemon without a mirror sends one more request before its download.

## Tests

`clone/gc_waits_for_daemon_during_outage`.
