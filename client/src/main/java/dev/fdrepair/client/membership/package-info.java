/** The client side of replacing a lost node. */
package dev.fdrepair.client.membership;
