/** The assembly of a node from the services in the subpackages. */
package dev.fdrepair.server;
