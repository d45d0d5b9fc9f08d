/**
 * The {@link dev.fdrepair.rpc.Transport} on TCP, with TLS for every address but loopback.
 *
 * <h2>Wire format, version 2</h2>
 *
 * <p>A frame is a big-endian int32 length of the remainder, a kind byte, an int32 call id, an int32
 * method id and a protobuf payload. A REQUEST with call id 0 gets no response.
 *
 * <p>The accepting node opens with a Challenge, the caller answers with a Hello, and the node
 * replies with an Acceptance or an ERROR frame. The handshake's protocol version covers the frames
 * and the messages of every method, and both sides must have the same. Both sides prove that they
 * know the role's password with an HMAC-SHA256 over the challenge and the caller's nonce, so the
 * password never crosses the network.
 */
package dev.fdrepair.rpc.netty;
